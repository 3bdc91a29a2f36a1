// Reads the entries of the fields "Names" and "Exclude". A comma is ambiguous in both, so it gives a notice.

const QUOTED = '["“„][^"“”„;\\n]*["“”]';
// The comma of "9,500" is a part of the number.
const NUMBER_COMMA = "(?<=\\d),(?=\\d{1,3}(?!\\d))";
const PART = new RegExp(`(?:${QUOTED}|${NUMBER_COMMA}|[^,，、،])+`, "g");
const QUOTED_ENTRY = new RegExp(`^${QUOTED}$`);

const trimEntries = (entries) => entries.map((entry) => entry.trim()).filter(Boolean);
const splitEntries = (text) => trimEntries(text.split(/[;；؛\n\t]|(?<=["“”])\s+(?=["“„])/));
const splitAtCommas = (entry) => trimEntries(entry.match(PART) ?? []);
const removeQuotes = (entry) => (QUOTED_ENTRY.test(entry) ? entry.slice(1, -1) : entry);

/** Returns whether each side of a comma or an "and" could be a whole name. */
export function resemblesNameList(name) {
  const parts = trimEntries(name.split(/[,，、،\t]|\sand\s/i));
  return parts.length > 1 && parts.every((part) => /\S\s+\S/.test(part));
}

function parseList(text, splitEntry, describeReading, isAmbiguous = () => false) {
  const entries = splitEntries(text);
  const values = entries.flatMap(splitEntry).map(removeQuotes);
  const ambiguousEntries = entries.filter((entry) => splitAtCommas(entry).length > 1 || isAmbiguous(entry));
  return {
    values: values.length ? values : undefined,
    notices: ambiguousEntries.map((entry) => ({ code: "ambiguous_comma", detail: describeReading(entry) })),
  };
}

const HINT = 'Separate entries with ";", and put an entry that has a comma in quotes.';

export const parseNames = (text) =>
  parseList(
    text,
    (entry) => [entry],
    (entry) => `“${entry}” was searched as one name. ${HINT}`,
    (entry) => !QUOTED_ENTRY.test(entry) && resemblesNameList(entry),
  );

export const parseExcludedTerms = (text) =>
  parseList(text, splitAtCommas, (entry) => {
    const terms = splitAtCommas(entry).map((term) => `“${removeQuotes(term)}”`);
    return `Each of ${terms.join(" and ")} was excluded separately. ${HINT}`;
  });
