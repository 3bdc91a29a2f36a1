// The search form.

import { callApi } from "./api.js";
import { createButton, createElement, createField, createMultilineInput, createText, setChildren } from "./dom.js";
import { createFilterControls } from "./filters.js";
import { parseExcludedTerms, parseNames } from "./lists.js";
import { createPagingControls } from "./paging.js";
import { createCoverage, createFailure, createResults } from "./results.js";
import { createWatchControl } from "./watch-conditions.js";

// A person prefers a complete answer to a fast one.
const SEARCH_TIMEOUT_MS = 5_000;
// Equal to the patterns in terms/syntax.py.
const QUOTED_PHRASE = /["“”„]([^"“”„]*)["“”]/g;
const QUOTE = /["“”„]/g;
const LETTER_OR_DIGIT = /[\p{L}\p{N}]/u;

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
  let watchControl = null;

  function clearAnswer() {
    searchNumber++;
    watchControl = null;
    setChildren(summary);
    setChildren(results);
  }

  function onsubmit(event) {
    event.preventDefault();
    clearAnswer();
    try {
      const [nameList, excludedList] = [parseNames(names.value), parseExcludedTerms(excludedTerms.value)];
      const body = {
        ...(query.value.trim() || !nameList.values ? parseQuery(query.value) : { query: "" }),
        names: nameList.values,
        exclude_terms: excludedList.values,
        ...filters.readOptions(),
        k: Number(hitCount.value),
        purpose: purpose.value || undefined,
        timeout_ms: SEARCH_TIMEOUT_MS,
      };
      runSearch(body, [...nameList.notices, ...excludedList.notices, ...filters.listNotices()]);
    } catch (error) {
      setChildren(summary, createFailure(error));
    }
  }

  /** `inputNotices` concern the form's own reading of its fields. `selectedHolder` is as in `createResults`. */
  async function runSearch(body, inputNotices, selectedHolder = null) {
    clearAnswer();
    const ownNumber = searchNumber;
    setChildren(summary, createText("p.muted", "Searching…"));
    const [hits, paging] = [createElement("div.stack"), createElement("div")];
    let shownPages;
    const search = {
      request: body,
      inputNotices,
      selectedHolder,
      selectHolder(holder) {
        search.selectedHolder = holder;
        paging.hidden = Boolean(holder);
      },
      isCurrent: () => ownNumber === searchNumber,
      onMissingSites: (sites) => setChildren(summary, createCoverage({ ...shownPages, missing_sites: sites }, body)),
      onRestart: () => runSearch(body, inputNotices, search.selectedHolder),
      onVersionChange: (version) => runSearch({ ...body, min_version: version }, inputNotices, search.selectedHolder),
    };
    function showPages(pages) {
      shownPages = { ...pages, notices: [...inputNotices, ...(pages.notices ?? [])] };
      setChildren(summary, createCoverage(shownPages, body));
      setChildren(hits, createResults(shownPages, body, identity, search));
      filters.suggestFields([...(pages.identifier_hits ?? []), ...pages.hits]);
    }
    try {
      const response = await callApi("v1/search", { body, headers: { Prefer: "wait-for-sites" } });
      if (!search.isCurrent()) return;
      const retry =
        response.notices?.some(({ code }) => code === "phrase_required") &&
        createText("div", createButton("Ignore the quotes", searchWithoutQuotes));
      if (response.hits.length) paging.append(createPagingControls({ request: body, response }, showPages, search));
      showPages(response);
      watchControl = createWatchControl(body, response);
      setChildren(results, retry, watchControl?.element, hits, paging);
    } catch (error) {
      if (search.isCurrent()) setChildren(summary, createFailure(error));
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
  return createElement("div.stack", { onshow: () => watchControl?.refresh() }, form, summary, results);
}

/** The quotes stay in the query, from which the gateway derives its notices about phrases and operators. */
function parseQuery(query) {
  if (!LETTER_OR_DIGIT.test(query)) throw new Error("The query has no letter or digit.");
  const phrases = [...query.matchAll(QUOTED_PHRASE)].map((match) => match[1].trim());
  const terms = phrases.filter((phrase) => LETTER_OR_DIGIT.test(phrase));
  return { query, terms: terms.length ? terms : undefined };
}
