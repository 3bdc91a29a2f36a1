// The controls below a list of hits: further pages, and the export.

import { callApi } from "./api.js";
import { createButton, createElement, createError, createNotice, createText, setChildren } from "./dom.js";
import { downloadCsv } from "./export.js";
import { createMissingList, formatCount } from "./format.js";
import { listUnsearchedSites, selectHits } from "./responses.js";

export const MAX_PAGE_SIZE = 1_000;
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

/** Large documents can exceed the size limit of a response, so `k` is halved until they fit. The page has that `k`. */
async function fetchPage(body) {
  try {
    return { ...(await callApi("v1/search", { body })), k: body.k };
  } catch (error) {
    if (!error.problem?.max_response_bytes || body.k === 1) throw error;
    return fetchPage({ ...body, k: Math.floor(body.k / 2) });
  }
}

/** Return a page of only the holders of the query's identifiers, whose cursor ends with them. */
export async function fetchHolderPage(body) {
  const page = await fetchPage(body);
  return { ...page, hits: [], next_cursor: page.identifier_hits.length < page.k ? null : page.next_cursor };
}

/**
 * `list` has a `request`, its pages so far as `response`, and `isHolderList` if those are from `fetchHolderPage`.
 * `onResponse` gets all pages after each further one. `search` has the `request` and the `inputNotices` of the
 * whole search, and these functions: `isCurrent()` is false after another search, `onMissingSites(sites)` reports
 * the banks for which a page was refused, and `onRestart()` repeats the search, whose cursor has expired.
 */
export function createPagingControls({ request, response, isHolderList = false }, onResponse, search) {
  const status = createElement("div");
  const buttons = createElement("div.toolbar");
  const controls = createText("fieldset", buttons);

  /** Runs `action` with the buttons disabled. */
  const createAction = (label, action) =>
    createButton(label, async () => {
      controls.disabled = true;
      setChildren(status);
      try {
        await action();
      } catch (error) {
        if (error.problem?.missing_sites?.length && search.isCurrent()) search.onMissingSites(error.problem.missing_sites);
        setChildren(status, describeFailure(error, search.onRestart));
      } finally {
        controls.disabled = false;
      }
    });

  async function showMore() {
    const body = { ...request, k: response.k ?? request.k, cursor: response.next_cursor };
    const page = await (isHolderList ? fetchHolderPage : fetchPage)(body);
    if (!search.isCurrent()) return;
    onResponse((response = joinPages(response, page)));
    if (!response.next_cursor) setChildren(status, createText("p.muted", "There are no more hits."));
    updateControls();
  }

  /** Continues the whole search after the pages `all`, or starts it. It goes on while another page is shown. */
  async function exportAll(fetchNextPage, all = null, fullRequest = search.request) {
    for (let k = MAX_PAGE_SIZE; !all || all.next_cursor; ) {
      const count = all ? Math.max(all.hits.length, all.identifier_hits?.length ?? 0) : 0;
      setChildren(status, createText("p.muted", `Exporting: ${formatCount(count, "hit")} so far…`));
      const page = await fetchNextPage({ ...fullRequest, k, cursor: all?.next_cursor, timeout_ms: EXPORT_TIMEOUT_MS });
      if (!search.isCurrent()) return;
      [all, k] = [all ? joinPages(all, page) : page, page.k];
    }
    exportHits(all, fullRequest);
  }

  function exportHits(pages, exportedRequest = request) {
    const missingSites = listUnsearchedSites(pages);
    const exported = { ...pages, ...selectHits(pages, exportedRequest), notices: [...search.inputNotices, ...(pages.notices ?? [])] };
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
  const exportAllButton = createAction("Export all hits", () => exportAll(fetchPage, response));
  const exportHoldersButton = createAction("Export all holders", () =>
    exportAll(fetchHolderPage, null, { ...search.request, group_by: undefined }),
  );

  function updateControls() {
    const hasMore = Boolean(response.next_cursor);
    setChildren(
      buttons,
      hasMore && moreButton,
      exportButton,
      hasMore && hasCondition && !isHolderList ? exportAllButton : null,
      response.identifier_hits?.length > 0 && exportHoldersButton,
    );
  }

  updateControls();
  return createText("div.stack", controls, status);
}

function describeFailure(error, onRestart) {
  const { code, missing_sites: missingSites = [] } = error.problem ?? {};
  const createAlert = (tone, ...details) =>
    createElement("div", { role: "alert" }, createNotice(tone, "The list is incomplete", details));
  if (missingSites.length)
    return createAlert("bad", createText("p", "Too few banks answered to continue it."), createMissingList(missingSites));
  if (code !== "cursor_expired") return createError("The list is incomplete", error);
  const cause = createText("p", "The banks have changed to a new model, under which this list cannot continue.");
  return createAlert("warning", cause, createButton("Search again", onRestart));
}
