// The outcome of a search. It states its coverage first, so "not searched" never reads as "no match".

import { callApi } from "./api.js";
import { createElement, createNotice, createText, formatValue, setChildren } from "./dom.js";
import { createMissingList, formatCount } from "./format.js";
import { createHitList } from "./hits.js";
import { createHolderButton, createHolderTable, listIdentifiers, searchEachIdentifier } from "./holders.js";

const MAX_HIT_COUNT = 1_000;
const IDENTIFIER_SCOPE =
  "Identifiers are searched in the text, in all fields of your bank, and in the fields that other banks release.";

/** A bank that withholds a field counts as covered, but none of its documents was compared. */
const listUnsearchedSites = (response) => [
  ...response.missing_sites,
  ...(response.withheld_sites ?? []).map((site) => ({ site, reason: "withheld" })),
];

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

export function createResults(response, request, identity, holderOptions) {
  const [identifiers, identifierHits] = [listIdentifiers(response), response.identifier_hits ?? []];
  const getKey = ({ site, id, metadata: { case_id: caseId } }) =>
    request.group_by && isCaseId(caseId) ? `${site} ${formatValue(caseId)}` : `${site}/${id}`;
  const shownKeys = new Set(identifierHits.map(getKey));
  const otherHits = response.hits.filter((hit) => !shownKeys.has(getKey(hit)));
  const phrases = request.terms?.map((term) => `“${term}”`).join(" and ");
  const title = `${shownKeys.size ? "Other" : "Most"} similar documents${phrases ? ` with ${phrases}` : ""}`;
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
  return [
    createIdentifierSection(response, request, identity, holderOptions),
    (otherHits.length > 0 || !shownKeys.size) && createSection(title, similarHits),
  ];
}

/** Equal to the rule of `get_case_id` in terms/conditions.py. */
const isCaseId = (value) =>
  typeof value === "string" ? value !== "" : Number.isInteger(value) || JSON.isRawJSON?.(value);

const countAlphanumerics = (text) => text.replace(/[^\p{L}\p{N}]/gu, "").length;

const createSection = (title, ...children) =>
  createElement("section", { "aria-label": title }, createText("h2", title), createText("div.stack", children));

const createHitsOrAbsence = (hits, response, request, identity, nameIdentifiers) =>
  hits.length
    ? createHitList(hits, request.query, identity, response.ranking, nameIdentifiers)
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

/** Large documents can exceed the size limit of a response, so `k` is halved until they fit. */
async function searchWithinSizeLimit(body) {
  try {
    return await callApi("v1/search", { body });
  } catch (error) {
    if (error.problem?.code !== "limit_exceeded" || body.k === 1) throw error;
    return searchWithinSizeLimit({ ...body, k: Math.floor(body.k / 2) });
  }
}

/** One bank can fill the top k, so every holder has a button that lists its own documents. */
function createIdentifierSection(response, request, identity, { selectedHolder, onVersionChange }) {
  const holders = response.identifier_sites ?? [];
  const container = createElement("div");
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

  /** Without `identifier`, the documents with any of the query's are listed. */
  async function showHolder(site, identifier) {
    // A response that arrives after another click fills an element that is no longer on the page.
    const listing = createText("div.stack", createText("p.muted", "Searching…"));
    setChildren(container, listing);
    const body = { ...request, query: identifier ?? request.query, filter: { ...request.filter, site }, k: MAX_HIT_COUNT };
    try {
      const holderResponse = await searchWithinSizeLimit({ ...body, min_version: response.model_version });
      if (holderResponse.model_version === response.model_version) {
        const banner = holderResponse.notices?.length > 0 && createCoverage(holderResponse, body);
        setChildren(listing, banner, createListing(holderResponse, body, identifier));
      } else if (listing.isConnected) {
        // Scores of two model versions are not comparable, so the whole page changes to the new one.
        onVersionChange(holderResponse.model_version, site);
      }
    } catch (error) {
      setChildren(listing, createFailure(error));
    }
  }

  const buttons = holders.map((holder) => createHolderButton(holder, () => showHolder(holder.site)));
  setChildren(container, createText("div.stack", createListing(response, request)));
  if (selectedHolder) showHolder(selectedHolder);
  return createSection(
    "Documents with this identifier",
    results ? createHolderTable(identifiers, results, showHolder) : createText("p.name", identifiers[0]),
    !results && buttons.length > 0 && createElement("div.toolbar", { role: "group", "aria-label": "Holders" }, buttons),
    container,
  );
}
