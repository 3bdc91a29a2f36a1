// The search form.

import { callApi } from "./api.js";
import { createButton, createElement, createField, createMultilineInput, createText, setChildren } from "./dom.js";
import { createFilterControls } from "./filters.js";
import { createPagingControls } from "./paging.js";
import { createCoverage, createFailure, createResults } from "./results.js";
import { createWatchControl } from "./watches.js";

// A person prefers a complete answer to a fast one.
const SEARCH_TIMEOUT_MS = 5_000;
// Equal to the patterns in terms/syntax.py.
const QUOTED_PHRASE = /["“”„]([^"“”„]*)["“”]/g;
const QUOTE = /["“”„]/g;
const LETTER_OR_DIGIT = /[\p{L}\p{N}]/u;
// A comma is a part of "Rossi, Maria" and of "9,500".
const NAME_SEPARATOR = /[;\n]/;
const TERM_SEPARATOR = /[;\n]|,\s/;

export function createSearchPage(identity) {
  const query = createMultilineInput({
    role: "searchbox",
    required: true,
    autocomplete: "off",
    spellcheck: "false",
    placeholder: "Describe a case, or enter an account number",
  });
  const purpose = createElement("input", { maxlength: 1024, autocomplete: "off", placeholder: "Optional" });
  const listAttributes = { autocomplete: "off", spellcheck: "false" };
  const names = createMultilineInput({ ...listAttributes, placeholder: "Maria Rossi; Nordvik S.A." });
  names.addEventListener("input", () => (query.required = !names.value.trim()));
  const excludedTerms = createMultilineInput({ ...listAttributes, placeholder: "resolved; false positive" });
  const listFields = [createField("Names", names), createField("Exclude", excludedTerms)];
  const hitCount = createText(
    "select",
    [10, 25, 50, 100].map((count) => createText("option", String(count))),
  );
  const filters = createFilterControls();
  const summary = createElement("div", { role: "status" });
  const results = createElement("div.stack");
  let searchNumber = 0;

  function clearAnswer() {
    searchNumber++;
    setChildren(summary);
    setChildren(results);
  }

  function onsubmit(event) {
    event.preventDefault();
    clearAnswer();
    try {
      const body = {
        ...parseQuery(query.value.trim() ? query.value : names.value.replace(QUOTE, "")),
        names: splitList(names.value, NAME_SEPARATOR),
        exclude_terms: splitList(excludedTerms.value, TERM_SEPARATOR),
        ...filters.readOptions(),
        k: Number(hitCount.value),
        purpose: purpose.value || undefined,
        timeout_ms: SEARCH_TIMEOUT_MS,
      };
      runSearch(body, filters.listNotices());
    } catch (error) {
      setChildren(summary, createFailure(error));
    }
  }

  /** `selectedHolder` is the bank whose documents with the query's identifier are listed. */
  async function runSearch(body, filterNotices, selectedHolder) {
    clearAnswer();
    const ownNumber = searchNumber;
    setChildren(summary, createText("p.muted", "Searching…"));
    const onVersionChange = (version, site) => runSearch({ ...body, min_version: version }, filterNotices, site);
    try {
      const response = await callApi("v1/search", { body });
      if (ownNumber !== searchNumber) return;
      response.notices = [...filterNotices, ...(response.notices ?? [])];
      const retry =
        response.notices.some(({ code }) => code === "phrase_required") &&
        createText("div", createButton("Ignore the quotes", searchWithoutQuotes));
      const hits = createElement("div.stack");
      const onResponse = (pages) => {
        setChildren(summary, createCoverage(pages, body));
        setChildren(hits, createResults(pages, body, identity, { selectedHolder, onVersionChange }));
        filters.suggestFields([...(pages.identifier_hits ?? []), ...pages.hits]);
      };
      const onRestart = () => runSearch(body, filterNotices);
      const paging = response.hits.length > 0 && createPagingControls(body, response, { onResponse, onRestart });
      onResponse(response);
      setChildren(results, retry, createWatchControl(body, response), hits, paging);
    } catch (error) {
      if (ownNumber === searchNumber) setChildren(summary, createFailure(error));
    }
  }

  function searchWithoutQuotes() {
    query.value = query.value.replace(QUOTE, "");
    form.requestSubmit();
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
      'Put a "phrase in quotes" to require it. Identifiers also match with spaces or dashes. ' +
        "Every searched bank records the purpose.",
    ),
    createText("div.filters", createText("div.toolbar", listFields)),
    filters.element,
  );
  // The browser blocks an invalid form without a submit event. The previous answer is not the answer to it.
  form.addEventListener("invalid", clearAnswer, { capture: true });
  return createText("div.stack", form, summary, results);
}

function splitList(text, separator) {
  const items = text.split(separator).map((item) => item.trim());
  return items.some(Boolean) ? items.filter(Boolean) : undefined;
}

/** The quotes stay in the query, from which the gateway derives its notices about phrases and operators. */
function parseQuery(query) {
  if (!LETTER_OR_DIGIT.test(query)) throw new Error("The query has no letter or digit.");
  const phrases = [...query.matchAll(QUOTED_PHRASE)].map((match) => match[1].trim());
  const terms = phrases.filter((phrase) => LETTER_OR_DIGIT.test(phrase));
  return { query, terms: terms.length ? terms : undefined };
}
