// The outcome of a search. It states its coverage first, so "not searched" never reads as "no match".

import { createButton, createElement, createNotice, createText, setChildren } from "./dom.js";
import { createMissingList, formatCount } from "./format.js";
import { createHitList } from "./hits.js";
import { createHolderButton, createHolderTable, listIdentifiers, searchEachIdentifier } from "./holders.js";
import { MAX_PAGE_SIZE, createPagingControls, fetchHolderPage } from "./paging.js";
import { listUnsearchedSites, selectHits } from "./responses.js";

const IDENTIFIER_SCOPE =
  "Identifiers are searched in the text, in all fields of your bank, and in the fields that other banks release.";

const getBankNoun = (request) => (request.filter?.site ? "selected bank" : "bank");

export function createCoverage(response, request) {
  const { coverage, model_version: version, took_ms: duration } = response;
  const missingSites = listUnsearchedSites(response);
  const searchedCount = coverage.site_count - new Set(missingSites.map(({ site }) => site)).size;
  const facts = createText("span.facts", `Model version ${version} · ${Math.round(duration)} ms`);
  const banks = formatCount(coverage.site_count, getBankNoun(request));
  const notices = (response.notices ?? []).map(({ detail }) => createText("p", detail));
  const tone = notices.length ? "warning" : "good";
  if (!missingSites.length) return createNotice(tone, `Searched ${searchedCount} of ${banks}`, facts, notices);
  const title = `Incomplete: searched ${searchedCount} of ${banks}`;
  return createNotice("warning", title, facts, createNotSearched(missingSites), notices);
}

const createNotSearched = (missingSites) => [
  createText("p", "Not searched, and may hold matches:"),
  createMissingList(missingSites),
];

export function createFailure(error) {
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

/**
 * `search` is described at `createPagingControls`. It also has `selectedHolder`, which is null or the `site` and
 * optional `identifier` whose documents replace all other hits, `selectHolder(holder)`, and `onVersionChange(version)`.
 */
export function createResults(response, request, identity, search) {
  const identifiers = listIdentifiers(response);
  const { identifier_hits: identifierHits, hits: otherHits } = selectHits(response, request);
  const phrases = request.terms?.map((term) => `“${term}”`).join(" and ");
  const title = `${identifierHits.length ? "Other" : "Most"} similar documents${phrases ? ` with ${phrases}` : ""}`;
  const similarHits = createHitsOrAbsence(otherHits, response, request, identity);
  // A number in a sentence may be an amount, so its absence is not the answer to the query.
  const hasOtherWords = countAlphanumerics(request.query) > countAlphanumerics(identifiers.join(""));
  if (!response.identifier_hits || (hasOtherWords && !identifierHits.length)) {
    const absence = response.notices?.length
      ? `The identifier ${identifiers.join(" or ")} was not found as typed. See the notice above.`
      : `None of the searched documents contains the identifier ${identifiers.join(" or ")}.`;
    const note = `${absence} ${IDENTIFIER_SCOPE}${describeRestriction(request)}${describeUnsearchedSites(response)}`;
    return createSection(title, identifiers.length > 0 && createText("p.muted", note), similarHits);
  }
  const similarSection = createSection(title, similarHits);
  return [
    createIdentifierSection(response, request, identity, search, similarSection),
    (otherHits.length > 0 || !identifierHits.length) && similarSection,
  ];
}

const countAlphanumerics = (text) => text.replace(/[^\p{L}\p{N}]/gu, "").length;

const createSection = (title, ...children) =>
  createElement("section", { "aria-label": title }, createText("h2", title), createText("div.stack", children));

const createHitsOrAbsence = (hits, response, request, identity, nameIdentifiers) =>
  hits.length
    ? createHitList(hits, request.query || request.names.join("; "), identity, response.ranking, nameIdentifiers)
    : createText("p.card.empty", describeAbsence(response, request));

function describeUnsearchedSites(response) {
  const missingNames = listUnsearchedSites(response).map(({ site }) => site);
  return missingNames.length ? ` Unknown for ${missingNames.join(", ")}: not searched.` : "";
}

function describeRestriction({ filter = {}, terms = [], names = [], exclude_terms: excludedTerms = [] }) {
  const describeKey = (key) =>
    key === "site" ? "the filter on banks" : `the filter on ${key.replace("metadata.", "")}`;
  const restrictions = [...Object.keys(filter).map(describeKey), ...terms.map((term) => `“${term}”`)];
  if (names.length) restrictions.push(`the name ${names.join(" or ")}`);
  if (excludedTerms.length) restrictions.push(`none of ${excludedTerms.map((term) => `“${term}”`).join(", ")}`);
  return restrictions.length ? ` Only documents that match ${restrictions.join(" and ")} were searched.` : "";
}

function describeAbsence(response, request) {
  const unknown = describeUnsearchedSites(response);
  if (response.notices?.length) return `No hits as typed. See the notice above for a possible cause.${unknown}`;
  if (unknown) return `No match at the banks that were searched.${unknown}`;
  return `No match at any ${getBankNoun(request)}.`;
}

/** One bank can fill the top k, so every holder has a button that lists its own documents. */
function createIdentifierSection(response, request, identity, search, similarSection) {
  const holders = response.identifier_sites ?? [];
  const container = createElement("div.stack");
  const identifiers = listIdentifiers(response);
  const results = identifiers.length > 1 && searchEachIdentifier(identifiers, request, response.model_version);

  function nameIdentifiers(hit) {
    const name = createText("span.name", results ? "one of these identifiers" : identifiers[0]);
    const isSameHit = ({ site, id }) => site === hit.site && id === hit.id;
    if (results)
      results.then((values) => {
        const held = identifiers.filter((_, index) => values[index].response?.identifier_hits?.some(isSameHit));
        if (held.length) setChildren(name, held.join(" and "));
      });
    return name;
  }

  function createListing(listedResponse, listedRequest, identifier) {
    const { identifier_hits: hits, identifier_sites: sites = [] } = listedResponse;
    const documentCount = sites.reduce((sum, site) => sum + site.document_count, 0);
    const banks = sites.length === 1 ? sites[0].site : formatCount(sites.length, "bank");
    const counts = `${hits.length.toLocaleString()} of ${formatCount(documentCount, "document")}`;
    const grouping = request.group_by ? " Only the best hit of each case is listed." : "";
    return [
      hits.length > 0 && createText("p.muted", `Showing ${counts} at ${banks}.${grouping}`),
      createHitsOrAbsence(hits, listedResponse, listedRequest, identity, identifier ? () => identifier : nameIdentifiers),
      createText("p.muted", `${IDENTIFIER_SCOPE}${describeRestriction(request)}`),
    ];
  }

  function showListing(holder, ...children) {
    search.selectHolder(holder);
    similarSection.hidden = Boolean(holder);
    setChildren(container, holder && createText("div", createButton("Show all banks", showAllBanks)), children);
  }

  const showAllBanks = () => showListing(null, createListing(response, request));

  /** Without `identifier`, the documents with any of the query's are listed. */
  async function showHolder(site, identifier) {
    const holder = { site, identifier };
    // A response that arrives after another click fills an element that is no longer on the page.
    const listing = createText("div.stack", createText("p.muted", "Searching…"));
    showListing(holder, listing);
    const body = { ...request, query: identifier ?? request.query, filter: { ...request.filter, site }, k: MAX_PAGE_SIZE };
    const hits = createElement("div.stack");
    function showPages(pages) {
      const hasWarning = pages.notices?.length > 0 || listUnsearchedSites(pages).length > 0;
      setChildren(hits, hasWarning && createCoverage(pages, body), createListing(pages, body, identifier));
    }
    try {
      const page = await fetchHolderPage({ ...body, min_version: response.model_version });
      if (page.model_version === response.model_version) {
        showPages(page);
        const list = { request: body, response: page, isHolderList: true };
        setChildren(listing, hits, page.identifier_hits.length > 0 && createPagingControls(list, showPages, search));
      } else if (search.isCurrent() && search.selectedHolder === holder) {
        // Scores of two model versions are not comparable, so the whole page changes to the new one.
        search.onVersionChange(page.model_version);
      }
    } catch (error) {
      setChildren(listing, createFailure(error));
    }
  }

  const buttons = holders.map((holder) => createHolderButton(holder, () => showHolder(holder.site)));
  if (search.selectedHolder) showHolder(search.selectedHolder.site, search.selectedHolder.identifier);
  else showAllBanks();
  return createSection(
    "Documents with this identifier",
    results ? createHolderTable(identifiers, results, showHolder) : createText("p.name", identifiers[0]),
    !results && buttons.length > 0 && createElement("div.toolbar", { role: "group", "aria-label": "Holders" }, buttons),
    container,
  );
}
