// What a search's response means. The page and the export both take it from here.

import { formatValue } from "./dom.js";

/** A bank that withholds a field counts as covered, but none of its documents was compared. */
export const listUnsearchedSites = (response) => [
  ...response.missing_sites,
  ...(response.withheld_sites ?? []).map((site) => ({ site, reason: "withheld" })),
];

/** Return both lists of hits, without the documents or cases of `hits` that are in `identifier_hits`. */
export function selectHits({ hits, identifier_hits: identifierHits = [] }, request) {
  const getKey = ({ site, id, metadata: { case_id: caseId } }) =>
    request.group_by && isCaseId(caseId) ? `${site} ${formatValue(caseId)}` : `${site}/${id}`;
  const holderKeys = new Set(identifierHits.map(getKey));
  return { identifier_hits: identifierHits, hits: hits.filter((hit) => !holderKeys.has(getKey(hit))) };
}

/** Equal to the rule of `get_case_id` in terms/conditions.py. */
const isCaseId = (value) =>
  typeof value === "string" ? value !== "" : Number.isInteger(value) || JSON.isRawJSON?.(value);
