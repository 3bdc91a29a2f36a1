// The search page. Every outcome states its coverage first, so "not searched" never reads as "no match".

import { callApi } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createForm,
  createMetadata,
  createNotice,
  createText,
  openDialog,
  setChildren,
} from "./dom.js";
import { createFilterControls } from "./filters.js";
import { createMissingList, formatCount } from "./format.js";

// A person prefers a complete answer to a fast one.
const SEARCH_TIMEOUT_MS = 5_000;
const PREVIEW_LENGTH = 420;
const QUOTED_PHRASE = /["“”„]([^"“”„]*)["“”]/g;

export function createSearchPage(identity) {
  const query = createElement("input", {
    type: "search",
    required: true,
    autocomplete: "off",
    spellcheck: "false",
    placeholder: "Describe a case, or enter an account number",
  });
  const purpose = createElement("input", { maxlength: 1024, autocomplete: "off", placeholder: "Optional" });
  const hitCount = createText(
    "select",
    [10, 25, 50, 100].map((count) => createText("option", String(count))),
  );
  const filters = createFilterControls();
  const summary = createElement("div", { role: "status" });
  const results = createElement("div.stack");
  let searchNumber = 0;

  async function onsubmit(event) {
    event.preventDefault();
    const ownNumber = ++searchNumber;
    setChildren(summary, createText("p.muted", "Searching…"));
    setChildren(results);
    try {
      const body = {
        ...parseQuery(query.value),
        ...filters.readOptions(),
        k: Number(hitCount.value),
        purpose: purpose.value || undefined,
        timeout_ms: SEARCH_TIMEOUT_MS,
      };
      const response = await callApi("v1/search", { body });
      if (ownNumber !== searchNumber) return;
      setChildren(summary, createCoverage(response, body));
      setChildren(results, createResults(response, body, identity));
      filters.suggestFields([...(response.identifier_hits ?? []), ...response.hits]);
    } catch (error) {
      if (ownNumber === searchNumber) setChildren(summary, createFailure(error));
    }
  }

  const form = createElement(
    "form.card.search",
    { role: "search", onsubmit },
    createField("Query", query),
    createField("Purpose", purpose),
    createField("Results", hitCount),
    createText("button.primary", "Search"),
    createText(
      "p.muted",
      'Put a "phrase in quotes" to require it. Identifiers also match with spaces or dashes.',
    ),
    filters.element,
  );
  return createText("div.stack", form, summary, results);
}

function parseQuery(text) {
  const terms = [...text.matchAll(QUOTED_PHRASE)].map((match) => match[1].trim()).filter(Boolean);
  return { query: text.replace(QUOTED_PHRASE, "$1"), terms: terms.length ? terms : undefined };
}

/** A bank that withholds a field counts as covered, but none of its documents was compared. */
const listUnsearchedSites = (response) => [
  ...response.missing_sites,
  ...(response.withheld_sites ?? []).map((site) => ({ site, reason: "withheld" })),
];

const getBankNoun = (request) => (request.filter?.site ? "selected bank" : "bank");

function createCoverage(response, request) {
  const { coverage, model_version: version, took_ms: duration } = response;
  const missingSites = listUnsearchedSites(response);
  const searchedCount = coverage.site_count - new Set(missingSites.map(({ site }) => site)).size;
  const facts = createText("span.facts", `Model version ${version} · ${Math.round(duration)} ms`);
  const banks = formatCount(coverage.site_count, getBankNoun(request));
  if (!missingSites.length) return createNotice("good", `Searched ${searchedCount} of ${banks}`, facts);
  const title = `Incomplete: searched ${searchedCount} of ${banks}`;
  return createNotice("warning", title, facts, createNotSearched(missingSites));
}

const createNotSearched = (missingSites) => [
  createText("p", "Not searched, and may hold matches:"),
  createMissingList(missingSites),
];

function createFailure(error) {
  const { coverage, missing_sites: missingSites } = error.problem ?? {};
  const banks = coverage && `${coverage.covered_site_count} of ${formatCount(coverage.site_count, "bank")}`;
  const cause = banks ? `Only ${banks} answered, which is below the consortium's minimum.` : error.message;
  return createNotice(
    "bad",
    "The search was not completed. This does not mean that nothing matches.",
    createText("p", cause),
    missingSites?.length > 0 && createNotSearched(missingSites),
  );
}

function createResults(response, request, identity) {
  const missingNames = listUnsearchedSites(response)
    .map(({ site }) => site)
    .join(", ");
  const noMatch = missingNames
    ? `No match at the banks that were searched. Unknown for ${missingNames}: not searched.`
    : `No match at any ${getBankNoun(request)}.`;
  const createSection = (title, hits) =>
    createElement(
      "section",
      { "aria-label": title },
      createText("h2", title),
      hits.length
        ? createText(
            "ol.card.list",
            hits.map((hit) => createHit(hit, identity)),
          )
        : createText("p.card.empty", noMatch),
    );
  const phrases = request.terms?.map((term) => `“${term}”`).join(" and ");
  const getKey = (hit) => `${hit.site}/${hit.id}`;
  const shownKeys = new Set(response.identifier_hits?.map(getKey));
  const otherHits = response.hits.filter((hit) => !shownKeys.has(getKey(hit)));
  const title = `${shownKeys.size ? "Other" : "Most"} similar documents${phrases ? ` with ${phrases}` : ""}`;
  return [
    response.identifier_hits && createSection("Documents with this identifier", response.identifier_hits),
    (otherHits.length > 0 || !shownKeys.size) && createSection(title, otherHits),
  ];
}

function createHit(hit, identity) {
  const isOwn = hit.site === identity.site;
  const action = createElement("span.action");
  const onRequested = () =>
    setChildren(action, createElement("a", { href: "#requests" }, "Access requested"));
  if (!isOwn)
    setChildren(
      action,
      createButton("Request access", () => openRequestDialog(hit, onRequested)),
    );
  return createText(
    "li",
    createText(
      "div.row",
      createBadge(isOwn ? "info" : "neutral", isOwn ? `${hit.site} · your bank` : hit.site),
      createText("bdi.name", hit.id),
      createText("span.score", `score ${hit.score.toFixed(2)}`),
      action,
    ),
    isOwn && createPreview(hit.text ?? ""),
    createMetadata(hit.metadata),
  );
}

function createPreview(text) {
  const paragraph = createText("p.content", text);
  if (text.length > PREVIEW_LENGTH) {
    const showAll = createButton("Show all", () => setChildren(paragraph, text));
    setChildren(paragraph, `${text.slice(0, PREVIEW_LENGTH)}… `, showAll);
  }
  return paragraph;
}

function openRequestDialog(hit, onRequested) {
  const justification = createElement("textarea", { required: true, rows: 4, maxlength: 2000 });
  // One key for the dialog: sending again after a timeout does not create a second request.
  const headers = { "Idempotency-Key": crypto.randomUUID() };
  openDialog("Request access", (close) => {
    async function sendRequest() {
      const body = { site: hit.site, id: hit.id, justification: justification.value };
      await callApi("v1/access-requests", { body, headers });
      close();
      onRequested();
    }
    return createForm(
      "The request was not confirmed",
      sendRequest,
      createText(
        "p",
        createText("b", hit.site),
        " decides what to release of ",
        createText("bdi.name", hit.id),
        ".",
      ),
      createField("Justification", justification),
      createText("p.muted", "That bank's approver sees your name and this text."),
      createText("div.buttons", createButton("Cancel", close), createText("button.primary", "Send request")),
    );
  });
}
