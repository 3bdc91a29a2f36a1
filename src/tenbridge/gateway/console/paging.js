// The controls below a search's hits: further pages, and the export.

import { callApi } from "./api.js";
import { createButton, createElement, createError, createNotice, createText, setChildren } from "./dom.js";
import { downloadCsv } from "./export.js";
import { createMissingList, formatCount } from "./format.js";

const EXPORT_PAGE_SIZE = 1_000;
const EXPORT_TIMEOUT_MS = 20_000;

/** A bank that was missing from an earlier page lists its hits later, so the last page gives the coverage. */
function joinPages(earlier, page) {
  const notices = new Map([...(earlier.notices ?? []), ...(page.notices ?? [])].map((each) => [each.detail, each]));
  return {
    ...page,
    hits: earlier.hits.concat(page.hits),
    identifier_hits: earlier.identifier_hits?.concat(page.identifier_hits),
    notices: [...notices.values()],
  };
}

/** `onResponse` gets all pages so far. `onRestart` repeats the search, whose cursor has expired. */
export function createPagingControls(request, firstPage, { onResponse, onRestart }) {
  let response = firstPage;
  const status = createElement("div");
  const buttons = createElement("div.toolbar");
  const controls = createText("fieldset", buttons);
  const container = createText("div.stack", controls, status);

  /** Runs `action` with the buttons disabled. */
  const createAction = (label, action) =>
    createButton(label, async () => {
      controls.disabled = true;
      setChildren(status);
      try {
        await action();
      } catch (error) {
        setChildren(status, describeFailure(error, onRestart));
      } finally {
        controls.disabled = false;
      }
    });

  async function showMore() {
    const page = await callApi("v1/search", { body: { ...request, cursor: response.next_cursor } });
    if (!container.isConnected) return;
    onResponse((response = joinPages(response, page)));
    if (!response.next_cursor) setChildren(status, createText("p.muted", "There are no more hits."));
    updateControls();
  }

  /** `all` has the pages of `search` so far. */
  async function exportAll(search, all) {
    for (let k = EXPORT_PAGE_SIZE; all.next_cursor && container.isConnected; ) {
      setChildren(status, createText("p.muted", `Exporting: ${formatCount(all.hits.length, "hit")} so far…`));
      const body = { ...search, k, cursor: all.next_cursor, timeout_ms: EXPORT_TIMEOUT_MS };
      try {
        all = joinPages(all, await callApi("v1/search", { body }));
      } catch (error) {
        if (!error.problem?.max_response_bytes || k === 1) throw error;
        k = Math.floor(k / 2);
      }
    }
    if (container.isConnected) exportHits(all);
  }

  async function exportHolders() {
    const search = { ...request, identifiers: firstPage.identifiers };
    await exportAll(search, await callApi("v1/search", { body: search }));
  }

  function exportHits(exported) {
    const withheldSites = (exported.withheld_sites ?? []).map((site) => ({ site, reason: "withheld" }));
    const missingSites = [...exported.missing_sites, ...withheldSites];
    const count = downloadCsv(exported, missingSites.length ? "hits-incomplete.csv" : "hits.csv");
    const title = `Exported ${formatCount(count, "hit")}`;
    setChildren(
      status,
      missingSites.length
        ? createNotice("warning", `${title}, without those of some banks`, createMissingList(missingSites))
        : createText("p.muted", `${title}.`),
    );
  }

  // Without a condition, every document of every bank is a hit.
  const hasCondition = request.terms || request.names || Object.keys(request.filter ?? {}).some((key) => key !== "site");
  const moreButton = createAction("Show more", showMore);
  const exportButton = createAction("Export shown hits", () => exportHits(response));
  const exportAllButton = createAction("Export all hits", () => exportAll(request, response));
  // With names, a hit could hold one of them instead of an identifier.
  const hasHolders = firstPage.identifier_hits?.length > 0 && !request.names;
  const exportHoldersButton = hasHolders && createAction("Export all holders", exportHolders);

  function updateControls() {
    const hasMore = Boolean(response.next_cursor);
    setChildren(buttons, hasMore && moreButton, exportButton, hasMore && hasCondition ? exportAllButton : null, exportHoldersButton);
  }

  updateControls();
  return container;
}

function describeFailure(error, onRestart) {
  if (error.problem?.code !== "cursor_expired") return createError("The list is incomplete", error);
  const cause = createText("p", "The banks have changed to a new model, under which this list cannot continue.");
  const notice = createNotice("warning", "The list is incomplete", cause, createButton("Search again", onRestart));
  return createElement("div", { role: "alert" }, notice);
}
