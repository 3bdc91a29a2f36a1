// An analyst's watches and their events.

import { createAccessActions } from "./access-action.js";
import { callApi } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createError,
  createForm,
  createNotice,
  createText,
  formatValue,
  openDialog,
  setChildren,
} from "./dom.js";
import { describeMissingReason, formatCount, formatDuration, formatTime } from "./format.js";

const ITEMS_PER_STEP = 50;
const WATCHED_FIELDS = ["query", "terms", "names", "identifiers", "exclude_terms", "filter", "purpose"];
const DELAY_REASONS = {
  catching_up: "is still being checked",
  too_broad: "had too many matches when the watch was created, and is not watched",
};

/** Return the control that saves `request`, or null if its answer shows that it cannot be watched. */
export function createWatchControl(request, response) {
  if (!request.terms && !request.names && !response.identifiers?.length) return null;
  const search = Object.fromEntries(WATCHED_FIELDS.map((name) => [name, request[name]]));
  // One key for the answer: sending again after a timeout does not create a second watch.
  const headers = { "Idempotency-Key": crypto.randomUUID() };
  const container = createElement("div");
  async function createWatch() {
    await callApi("v1/watches", { body: { search }, headers });
    setChildren(container, createElement("a", { href: "#watches" }, "Watching for new matches"));
  }
  const button = createText("div", createText("button", "Watch for new matches"));
  setChildren(container, createForm("The watch was not confirmed", createWatch, button));
  return container;
}

export function createWatchesPage(identity) {
  const container = createElement("div.stack");
  // The events that earlier loads have read. A refresh asks only for the later ones.
  let known = { events: [], cursor: "" };

  async function readEvents() {
    let { events, cursor } = known;
    for (let hasMore = true; hasMore; ) {
      const page = await callApi(`v1/watch-events?cursor=${cursor}`);
      [events, cursor, hasMore] = [events.concat(page.events), page.next_cursor, page.has_more];
    }
    known = { events, cursor };
    return events;
  }

  async function reload() {
    // An answer that arrives after another reload fills an element that is no longer on the page.
    const content = createText("div.stack", createText("p.muted", "Loading…"));
    setChildren(container, content);
    try {
      const [{ watches }, events] = await Promise.all([callApi("v1/watches"), readEvents()]);
      const searches = new Map(watches.map((watch) => [watch.watch_id, watch.search]));
      const createAction = createAccessActions();
      const createEventItem = (event) => createEvent(event, searches.get(event.watch_id), identity, createAction);
      const delayedCount = watches.filter((watch) => watch.delays.length).length;
      setChildren(
        content,
        delayedCount > 0 &&
          createNotice("warning", `Delayed: ${delayedCount} of your watches. Their new matches may be missing below.`),
        createList("New matches", events, createEventItem) ?? createText("p.card.empty", "No new matches."),
        createList("Your watches", watches, (watch) => createWatchItem(watch, reload)) ??
          createText("p.card.empty", "You have no watch. Search for an identifier, a name or a phrase to create one."),
      );
    } catch (error) {
      setChildren(content, createError("Your watches could not be loaded", error));
    }
  }

  reload();
  return createText("div.stack", createText("div.toolbar", createButton("Refresh", reload)), container);
}

/** Newest first. Return null for no `items`. */
function createList(title, items, createItem) {
  if (!items.length) return null;
  const list = createElement("ol.card.list");
  function showItems(stop) {
    const start = Math.max(0, stop - ITEMS_PER_STEP);
    list.append(...items.slice(start, stop).reverse().map(createItem));
    if (!start) return;
    const more = createText(
      "li",
      createButton(`Show older (${start.toLocaleString()})`, () => {
        more.remove();
        showItems(start);
      }),
    );
    list.append(more);
  }
  showItems(items.length);
  return createElement("section", { "aria-label": title }, createText("h2", title), list);
}

function describeSearch({ query, terms, names, identifiers, exclude_terms: excluded, filter }) {
  const quote = (text) => `“${text}”`;
  const conditions = Object.entries(filter ?? {}).map(([name, value]) => `${name}: ${formatValue(value)}`);
  return [
    query,
    ...(terms ?? []).filter((term) => !query?.includes(term)).map(quote),
    [...(names ?? []), ...(identifiers ?? [])].join(" or "),
    ...(excluded ?? []).map((term) => `without ${quote(term)}`),
    ...conditions,
  ]
    .filter(Boolean)
    .join(" · ");
}

function createEvent(event, search, identity, createAction) {
  const isOwn = event.site === identity.site;
  const text = createElement("div");
  async function showText() {
    try {
      const document = await callApi(`v1/documents/${encodeURIComponent(event.id)}`);
      setChildren(text, createText("p.content", document.text));
    } catch (error) {
      setChildren(text, createError("The document could not be read", error));
    }
  }
  return createText(
    "li",
    createText(
      "div.row",
      createBadge(isOwn ? "info" : "neutral", isOwn ? `${event.site} · your bank` : event.site),
      createText("bdi.name", event.id),
      createText("span.score", formatTime(event.detected_at)),
      isOwn ? createText("span.action", createButton("Read", showText)) : createAction(event),
    ),
    createText("p.muted", createText("bdi", search ? describeSearch(search) : "A watch that you have deleted")),
    text,
  );
}

function createWatchItem(watch, reload) {
  const createDelay = ({ site, reason, delay_s: delay }) =>
    createText(
      "li",
      createText("b", site),
      ` ${DELAY_REASONS[reason] ?? describeMissingReason(reason)} (${formatDuration(delay)})`,
    );
  const delayCount = watch.delays.length;
  return createText(
    "li",
    createText(
      "div.row",
      delayCount ? createBadge("warning", `delayed at ${formatCount(delayCount, "bank")}`) : createBadge("good", "current"),
      createText("bdi.name", describeSearch(watch.search)),
      createText("span.score", `since ${formatTime(watch.created_at)}`),
      createText(
        "span.action",
        createButton("Delete", () => openDeletionDialog(watch, reload)),
      ),
    ),
    delayCount > 0 && createText("ul.missing", watch.delays.map(createDelay)),
  );
}

function openDeletionDialog(watch, reload) {
  const headers = { "Idempotency-Key": crypto.randomUUID() };
  openDialog("Delete watch", (close) => {
    async function deleteWatch() {
      await callApi(`v1/watches/${watch.watch_id}`, { method: "DELETE", headers });
      close();
      reload();
    }
    return createForm(
      "The deletion was not confirmed",
      deleteWatch,
      createText("p", createText("bdi.name", describeSearch(watch.search))),
      createText("p", "You will get no further matches. Those that you have stay."),
      createText("div.buttons", createButton("Cancel", close), createText("button.primary", "Delete watch")),
    );
  });
}
