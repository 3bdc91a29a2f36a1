// The paged list of access requests, for both the analyst and the approver.

import { callApi } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createError,
  createField,
  createMetadata,
  createNotice,
  createText,
  setChildren,
} from "./dom.js";
import { createMissingList, formatCount, formatTime } from "./format.js";

const STATE_TONES = { pending: "warning", approved: "good", declined: "bad", ended: "neutral" };
const END_REASONS = {
  document_deleted: "The document was deleted.",
  document_private: "The document was made private. A share filter has the same effect.",
  content_changed: "The released content was changed in the document.",
};

/**
 * `describeParty(request)` names the other side. `getAction(request)` returns null, or a `label` and
 * `open(details, reload, confirm)`, which receives the full record from `path/ID`. If that gets 403, the optional
 * `openRefused(request, reload, confirm, notice)` is called instead. `confirm(decided, message, tone)` updates
 * the request's item without a reload, which would lose the position.
 */
export function createRequestList({ path, initialState, describeParty, getAction }) {
  const createOption = (value) =>
    createElement("option", { value, selected: value === initialState }, value || "all");
  const state = createElement(
    "select",
    { onchange: reload },
    ["", ...Object.keys(STATE_TONES)].map(createOption),
  );
  const site = createElement("select", { onchange: reload });
  const siteField = createField("Bank", site);
  const order = createElement(
    "select",
    { onchange: reload },
    ["newest", "oldest"].map((value) => createElement("option", { value }, `${value} first`)),
  );
  const count = createElement("span.muted.count", { "aria-live": "polite" });
  // The number of requests in the selected state, by the other bank. Only the inbox has them.
  let siteCounts = null;
  siteField.hidden = true;
  const container = createElement("div.stack");
  // The outcome of a request whose item is no longer listed.
  const confirmation = createElement("div", { hidden: true });
  // Set until a request's dialog opens, so that further clicks open no second one.
  let isOpening = false;

  function reload() {
    // An answer that arrives after another reload fills elements that are no longer on the page.
    const elements = {
      status: createElement("div", { role: "status" }),
      list: createElement("ol.card.list"),
    };
    setChildren(container, elements.status, elements.list);
    confirmation.hidden = true;
    loadPage(elements, new Map(), null);
  }

  function showCounts() {
    if (!siteCounts) return;
    const selected = site.value;
    const counts = selected ? { [selected]: 0, ...siteCounts } : siteCounts;
    const total = Object.values(counts).reduce((sum, each) => sum + each, 0);
    const createSiteOption = ([value, label]) => createElement("option", { value, selected: value === selected }, label);
    const options = Object.keys(counts).sort().map((name) => [name, `${name} (${counts[name]})`]);
    setChildren(site, [["", "all"], ...options].map(createSiteOption));
    siteField.hidden = false;
    const listedCount = selected ? counts[selected] : total;
    const noun = `${state.value} request`.trim();
    setChildren(count, listedCount > 0 && formatCount(listedCount, noun));
    if (!listedCount) setChildren(container.firstChild, createText("p.card.empty", `No ${noun}s.`));
  }

  /** `more` is the list item whose button asked for the page at `cursor`. */
  async function loadPage(elements, missingSites, cursor, more = null) {
    const { status, list } = elements;
    const parameters = new URLSearchParams(
      Object.entries({ state: state.value, site: site.value, order: order.value, cursor }).filter(([, value]) => value),
    );
    const progress = more ?? status;
    setChildren(progress, createText("p.muted", "Loading…"));
    const createMoreButton = (nextCursor, item) =>
      createButton(`Show ${order.value === "oldest" ? "newer" : "older"} requests`, () => loadPage(elements, missingSites, nextCursor, item));
    let page;
    try {
      page = await callApi(`${path}?${parameters}`);
    } catch (error) {
      const retry = more && createMoreButton(cursor, more);
      setChildren(progress, createError("The requests could not be loaded", error), retry);
      progress.scrollIntoView({ block: "nearest" });
      return;
    }
    if (container.firstChild !== status) return;
    more?.remove();
    for (const missing of page.missing_sites) missingSites.set(missing.site, missing);
    list.append(...page.requests.map(createItem));
    const title = "Incomplete: your requests to these banks are not shown";
    if (missingSites.size)
      setChildren(status, createNotice("warning", title, createMissingList([...missingSites.values()])));
    else
      setChildren(
        status,
        !list.childElementCount && createText("p.card.empty", `No ${state.value} requests.`),
      );
    siteCounts = page.site_counts;
    showCounts();
    if (page.next_cursor) {
      const item = createElement("li");
      item.append(createMoreButton(page.next_cursor, item));
      list.append(item);
    }
  }

  function createItem(request) {
    const action = getAction(request);
    const failure = createElement("div");
    function confirm(decided, message, tone = "good") {
      const notice = createElement("div", { role: "status", tabindex: -1 }, createNotice(tone, message));
      // The list was reloaded while the decision was sent.
      if (!item.isConnected) {
        reload();
        setChildren(confirmation, notice);
        confirmation.hidden = false;
        return notice.focus();
      }
      const decidedItem = createItem(decided);
      decidedItem.append(notice);
      item.replaceWith(decidedItem);
      notice.focus({ preventScroll: true });
      if (siteCounts && state.value === request.state && decided.state !== request.state)
        siteCounts[request.requester_site]--;
      showCounts();
    }
    async function openRequest() {
      if (isOpening) return;
      isOpening = true;
      try {
        setChildren(failure, createText("p.muted", "Loading…"));
        const details = await callApi(`${path}/${encodeURIComponent(request.request_id)}`);
        setChildren(failure);
        if (container.isConnected) action.open(details, reload, confirm);
      } catch (error) {
        const notice = createError("The request could not be opened", error);
        setChildren(failure);
        if (error.problem?.status === 403 && action.openRefused && container.isConnected)
          action.openRefused(request, reload, confirm, notice);
        else setChildren(failure, notice);
      } finally {
        isOpening = false;
      }
    }
    const item = createText(
      "li",
      createText(
        "div.row",
        createBadge(STATE_TONES[request.state], request.state),
        createText("bdi.name", request.document_id),
        createText("span.score", describeParty(request), ` · ${formatTime(request.created_at)}`),
        createText("span.action", action && createButton(action.label, openRequest)),
      ),
      request.justification && createText("p.content", request.justification),
      request.note && createText("p.content", createText("b", "Approver's note: "), request.note),
      request.withdrawn && createText("p.muted", "An approval was withdrawn. Its content may have been read."),
      request.state === "ended" &&
        createText("p.muted", END_REASONS[request.end_reason] ?? "The document was changed or removed."),
      failure,
    );
    return item;
  }

  reload();
  return createText(
    "div.stack",
    createText(
      "div.toolbar",
      createField("State", state),
      siteField,
      createField("Order", order),
      createButton("Refresh", reload),
      count,
    ),
    confirmation,
    container,
  );
}

export function createReleasedContent({ text, is_excerpt: isExcerpt, metadata }) {
  const title = text === null ? "Metadata only" : isExcerpt ? "Excerpt" : "Full text";
  return [createText("h3", title), text !== null && createDocumentText(text), createMetadata(metadata)];
}

export const createDocumentText = (text) => createElement("p.content.document", { tabindex: 0 }, text);
