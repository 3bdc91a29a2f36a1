// Words the gateway's errors for a person. Their details name the API's parameters and the servers' parts.

// A parameter, a filter's field, or a server's address.
const TECHNICAL_TERM = /\b[a-z_.]+=|^filter\.| at \S+:\d+\b/;
const FIELD_LABELS = { names: "Names", exclude_terms: "Exclude", terms: "The quoted text", query: "Query", purpose: "Purpose" };
const getLabel = (field) => FIELD_LABELS[field] ?? field.replaceAll("_", " ");
const PHRASES = [
  [/^the approval releases nothing.*/s, "The approval releases nothing. Select text or metadata; [redacted] alone is no excerpt."],
  [/^search needs terms, names.*/s, "A watch needs a name, a quoted phrase or an identifier."],
  [/^(?:search\.)?(\w+)\[\d+\]=/, (_, field) => `${getLabel(field)}: `],
  [/^(?:search\.)?(\w+) (has [\d,]+ \w+, above the limit)/, (_, field, rest) => `${getLabel(field)} ${rest}`],
  [/^(?:search\.)?(\w+)=.*: Expected `array` of length <= (\d+)$/s, (_, field, limit) => `${getLabel(field)} can have at most ${limit} entries.`],
  [/use exclude_terms \(--exclude\)/, "use the field Exclude"],
  [/^cursor has listed too many hits.*/s, "The list is too long to continue. Divide the search with a filter, or by bank."],
  [/^filter\.site names \[(.*)\], which are no members/, "No bank is named $1"],
  [/of sites=\[(.*?)\] match already; add a term/, "of $1 match already; add a quoted phrase"],
  [/^watch_id=.* is no watch of yours/s, "This watch no longer exists."],
  [/^id=.* names no document of this site.*/s, "Your bank no longer has this document."],
  [/^filter\.site=(.*) is not a member site/, "No bank is named $1"],
  [/^filter\.(.+?)=\{.*\} is an empty range.*/s, 'The filter on $1 is an empty range: its "at least" or "above" value must be the lower one.'],
  [/^filter\.(.+?)\.(?:gte?|lte?)=(.+?): a field's bounds/s, "The filter on $1 cannot compare with $2: its values"],
  [/^revision=\d+ is not the document's current revision.*/s, "It was edited after you opened it."],
  [/ of the document's revision=\d+/, " of the document"],
  [/^site='(.+?)' does not serve site=.*/s, "$1 is closed to your bank."],
  [/^id=.* names no document that this site shares/s, "That bank no longer shares this document."],
  [/^request_id=.* names no access request.*/s, "This request no longer exists."],
];
const OUTAGE = "A server of the bank in question did not answer. Try again in a moment.";
const TEMPORARY_PROBLEMS = {
  unavailable: OUTAGE,
  unreachable: OUTAGE,
  not_leader: OUTAGE,
  outcome_unknown: OUTAGE,
  timeout: "The bank in question did not answer in time. Try again in a moment.",
  overloaded: "The bank in question is overloaded. Try again in a moment.",
  incompatible: "The bank in question runs an incompatible release.",
  recovery_pending: "The bank in question is being restored.",
  version_not_ready: "The banks are switching to a new model version. Try again in a moment.",
  version_unconfirmed: "Too few banks have confirmed the model version. Try again in a moment.",
};

export function describeProblem({ code, detail }) {
  const isTechnical = TECHNICAL_TERM.test(detail);
  if (isTechnical && Object.hasOwn(TEMPORARY_PROBLEMS, code)) return TEMPORARY_PROBLEMS[code];
  const phrase = PHRASES.find(([pattern]) => pattern.test(detail));
  if (phrase) return detail.replace(...phrase);
  if (!isTechnical) return detail;
  return detail
    .replace(/^filter\./, "The filter on ")
    .replace(/\bsite=/g, "bank ")
    .replace(/\b([a-z_]+)=/g, (_, name) => `${name.replaceAll("_", " ")} `);
}
