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
  openDialog,
  refreshWhileShown,
  setChildren,
} from "./dom.js";
import { describeMissingReason, formatCount, formatDuration, formatTime } from "./format.js";
import { resemblesNameList } from "./lists.js";
import { createWatchSaver, describeWatch, hasNamesAsQuery } from "./watch-conditions.js";

const ITEMS_PER_STEP = 50;
const REFRESH_INTERVAL_MS = 10_000;
const DELAY_REASONS = {
  catching_up: "is still being checked",
  too_broad: "had too many matches when the watch was created, and is not watched",
};

export function createWatchesPage(identity) {
  const updateTime = createText("span.muted", "Loading…");
  const failure = createElement("div");
  const delayNotice = createElement("div");
  const eventList = createList("New matches", "No new matches.");
  const watchList = createList("Your watches", "You have no watch. Search for an identifier, a name or a phrase to create one.");
  const content = createText("div.stack", delayNotice, eventList.element, watchList.element);
  let loadNumber = 0;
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
    const ownNumber = ++loadNumber;
    try {
      const [{ watches }, events] = await Promise.all([callApi("v1/watches"), readEvents()]);
      if (ownNumber === loadNumber) showWatches(watches, events);
    } catch (error) {
      if (ownNumber !== loadNumber) return;
      const alert = createError("Your watches could not be loaded", error);
      // Rewriting an unchanged alert would make a screen reader repeat it.
      if (failure.textContent !== alert.textContent) setChildren(failure, alert);
      content.classList.add("stale");
    }
  }

  function showWatches(watches, events) {
    setChildren(updateTime, `Updated ${formatTime(Date.now() / 1000)}`);
    setChildren(failure);
    content.classList.remove("stale");
    const delayedCount = watches.filter((watch) => watch.delays.length).length;
    const title = `Delayed: ${delayedCount} of your watches. Their new matches may be missing below.`;
    setChildren(delayNotice, delayedCount > 0 && createNotice("warning", title));
    const searches = new Map(watches.map((watch) => [watch.watch_id, watch.search]));
    const createAction = createAccessActions();
    eventList.update(
      events,
      (event) => `${event.event_id} ${event.detected_at} ${searches.has(event.watch_id)}`,
      (event) => createEvent(event, searches.get(event.watch_id), identity, createAction),
    );
    watchList.update(watches, (watch) => JSON.stringify(watch), (watch) => createWatchItem(watch, reload));
  }

  /** Unlike the timer, it also reads the states of the events' access requests again. */
  function reloadAll() {
    eventList.discardItems();
    reload();
  }

  const toolbar = createText("div.row", createButton("Refresh", reloadAll), updateTime);
  const page = createText("div.stack", toolbar, failure, content);
  refreshWhileShown(page, reload, REFRESH_INTERVAL_MS);
  return page;
}

/** Newest first. `update` keeps the element of each item whose key is unchanged, with its focus and its open text. */
function createList(title, emptyText) {
  const element = createElement("div");
  const list = createElement("ol.card.list");
  const section = createElement("section", { "aria-label": title }, createText("h2", title), list);
  let elementsByKey = new Map();
  let shownCount = ITEMS_PER_STEP;

  function update(items, getKey, createItem) {
    const olderCount = Math.max(0, items.length - shownCount);
    const getEntry = (key, create) => [key, elementsByKey.get(key) ?? create()];
    const entries = items.slice(olderCount).map((item) => getEntry(getKey(item), () => createItem(item)));
    function showOlder() {
      shownCount += ITEMS_PER_STEP;
      update(items, getKey, createItem);
    }
    const more = olderCount > 0 && createText("li", createButton(`Show older (${olderCount.toLocaleString()})`, showOlder));
    elementsByKey = new Map(entries.reverse());
    const focusedElement = document.activeElement;
    setChildren(list, [...elementsByKey.values()], more);
    setChildren(element, items.length ? section : createText("p.card.empty", emptyText));
    if (list.contains(focusedElement)) focusedElement.focus({ preventScroll: true });
  }

  return { element, update, discardItems: () => elementsByKey.clear() };
}

/** A browser removes the path segments "." and "..", also if they are escaped. */
const getDocumentPath = (id) => (/^\.\.?$/.test(id) ? `v1/document?id=${id}` : `v1/documents/${encodeURIComponent(id)}`);

function createEvent(event, search, identity, createAction) {
  const isOwn = event.site === identity.site;
  const text = createElement("div");
  async function showText() {
    setChildren(text, createText("p.muted", "Loading…"));
    try {
      const document = await callApi(getDocumentPath(event.id));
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
    createText("p.muted", createText("bdi", search ? describeWatch(search) : "A watch that you have deleted")),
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
  const needsRepair = hasNamesAsQuery(watch.search);
  const joinedName = watch.search.names?.find(resemblesNameList);
  return createText(
    "li",
    createText(
      "div.row",
      delayCount > 0 && createBadge("warning", `delayed at ${formatCount(delayCount, "bank")}`),
      !delayCount && !needsRepair && !joinedName && createBadge("good", "current"),
      createText("bdi.name", describeWatch(watch.search)),
      createText("span.score", `since ${formatTime(watch.created_at)}`),
      createText(
        "span.action",
        createButton("Delete", () => openDeletionDialog(watch, reload)),
      ),
    ),
    delayCount > 0 && createText("ul.missing", watch.delays.map(createDelay)),
    needsRepair && createRepairNotice(watch, reload),
    joinedName !== undefined &&
      createNotice("warning", `“${joinedName}” may be watched as one name. If it is several, separate them with ";".`),
  );
}

function createRepairNotice(watch, reload) {
  const saveWatch = createWatchSaver({ ...watch.search, query: undefined });
  const headers = { "Idempotency-Key": crypto.randomUUID() };
  async function replaceWatch() {
    await saveWatch();
    await callApi(`v1/watches/${watch.watch_id}`, { method: "DELETE", headers });
    await reload();
  }
  return createNotice(
    "warning",
    "This watch misses documents that lack the number in its names.",
    createText("p", "Replace it, and search for the names once to see what it has missed."),
    createForm("The watch was not replaced", replaceWatch, createText("div", createText("button", "Watch only the names"))),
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
      createText("p", createText("bdi.name", describeWatch(watch.search))),
      createText("p", "You will get no further matches. Those that you have stay."),
      createText("div.buttons", createButton("Cancel", close), createText("button.primary", "Delete watch")),
    );
  });
}
