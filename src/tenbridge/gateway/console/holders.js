// Who holds each of a query's several identifiers. A search counts only the holders of any of them.

import { callApi } from "./api.js";
import { createButton, createTable, createText, setChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { describeProblem } from "./problems.js";

// The limits of POST /v1/search/batch.
const MAX_BATCH_SEARCHES = 64;
const MAX_BATCH_K = 2_000;

/** Pasted lines are also read as one identifier. That reading is left out if its lines have their own. */
export function listIdentifiers({ identifiers = [] }) {
  const singleLines = identifiers.filter((each) => !each.includes("\n"));
  const isCovered = (line) => singleLines.some((each) => each.includes(line.trim()));
  return identifiers.filter((each) => !each.includes("\n") || !each.split("\n").every(isCovered));
}

/** Return one element of `results` of POST /v1/search/batch per identifier. Never throws. */
export async function searchEachIdentifier(identifiers, request, modelVersion) {
  const k = Math.min(request.k, Math.floor(MAX_BATCH_K / Math.min(identifiers.length, MAX_BATCH_SEARCHES)));
  const results = [];
  for (let start = 0; start < identifiers.length; start += MAX_BATCH_SEARCHES) {
    const searches = identifiers
      .slice(start, start + MAX_BATCH_SEARCHES)
      .map((query) => ({ ...request, query, k, cursor: undefined, min_version: modelVersion }));
    try {
      results.push(...(await callApi("v1/search/batch", { body: { searches } })).results);
    } catch (error) {
      results.push(...searches.map(() => ({ error: error.problem })));
    }
  }
  return results;
}

export const createHolderButton = ({ site, document_count: documentCount }, onclick) =>
  createButton(`${site}: ${formatCount(documentCount, "document")}`, onclick);

/** `results` is a promise of `searchEachIdentifier`. `showHolder(site, identifier)` lists documents. */
export function createHolderTable(identifiers, results, showHolder) {
  const cells = identifiers.map(() => createText("div.toolbar", createText("span.muted", "Searching…")));
  results.then((values) =>
    values.forEach((result, index) =>
      setChildren(cells[index], describeHolders(result, (site) => showHolder(site, identifiers[index]))),
    ),
  );
  const rows = identifiers.map((identifier, index) => [createText("bdi.name", identifier), cells[index]]);
  return createTable("Holders of each identifier", ["Identifier", "Held by"], rows);
}

function describeHolders({ response, error }, showHolder) {
  if (!response) return createText("span", `Unknown: not searched. ${describeProblem(error)}`);
  const { identifier_sites: holders = [], withheld_sites: withheld = [], notices = [] } = response;
  const unsearched = [...response.missing_sites.map(({ site }) => site), ...withheld];
  const remarks = [
    !holders.length && (notices.length ? "Not found as typed." : "Not held at any bank that was searched."),
    unsearched.length > 0 && `Unknown for ${unsearched.join(", ")}: not searched.`,
    ...notices.map(({ detail }) => detail),
  ];
  return [
    holders.map((holder) => createHolderButton(holder, () => showHolder(holder.site))),
    remarks.filter(Boolean).map((remark) => createText("span", remark)),
  ];
}
