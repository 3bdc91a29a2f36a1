// The conditions of a watch, and the control below a search that creates one.

import { callApi, formatCanonicalJson } from "./api.js";
import { createElement, createForm, createNotice, createText, setChildren } from "./dom.js";
import { describeFilter } from "./filters.js";

const WATCHED_FIELDS = ["query", "terms", "names", "identifiers", "exclude_terms", "filter", "purpose"];
const MIN_IDENTIFIER_DIGITS = 4;
const MAX_SHARED_KEYS = 32;

const canHoldIdentifier = (query = "") => (query.match(/\p{Nd}/gu) ?? []).length >= MIN_IDENTIFIER_DIGITS;
const getAlphanumerics = (text) => text.replace(/[^\p{L}\p{N}]/gu, "");
const selectWatchedFields = (search) =>
  Object.fromEntries(WATCHED_FIELDS.map((name) => [name, search[name] || undefined]));

/** Return what a document must satisfy to give an event. Of the query, only the identifiers count. */
export function describeWatch({ query, terms, names, identifiers, exclude_terms: excludedTerms, filter }) {
  const quote = (text) => `“${text}”`;
  const subjects = [
    ...(names ?? []).map((name) => `the name ${quote(name)}`),
    ...(identifiers ?? []).map((identifier) => `the identifier ${identifier}`),
  ];
  const conditions = [
    canHoldIdentifier(query) && `any identifier in ${quote(query)}`,
    ...(terms ?? []).map(quote),
    subjects.length > 1 ? `either ${subjects.join(" or ")}` : subjects[0],
    ...(excludedTerms ?? []).map((term) => `not ${quote(term)}`),
  ];
  return [`Holds ${conditions.filter(Boolean).join(" and ")}`, ...describeFilter(filter ?? {})].join(" · ");
}

/** The console of release 0.2.0 copied the names into the query, which requires any identifier in them. */
export const hasNamesAsQuery = ({ query, names }) =>
  canHoldIdentifier(query) && getAlphanumerics(query) === getAlphanumerics((names ?? []).join(""));

async function findWatch(search) {
  const getKey = (each) => formatCanonicalJson(selectWatchedFields(each));
  const [{ watches }, key] = [await callApi("v1/watches"), getKey(search)];
  return watches.find((watch) => getKey(watch.search) === key);
}

/** Return a function that returns the user's watch of `search`, and creates it if there is none. */
export function createWatchSaver(search) {
  async function saveWatch() {
    const body = { search: selectWatchedFields(search) };
    const existingWatch = await findWatch(search);
    if (existingWatch) return existingWatch;
    // A key and a body name one watch, so another tab or a retry, which tries the same keys, creates no second one.
    for (let number = 0; ; number++) {
      const key = number < MAX_SHARED_KEYS ? `console-${number}` : crypto.randomUUID();
      try {
        return await callApi("v1/watches", { body, headers: { "Idempotency-Key": key } });
      } catch (error) {
        // The watch of that key was deleted.
        if (error.problem?.status !== 409 || number >= MAX_SHARED_KEYS) throw error;
      }
    }
  }
  return saveWatch;
}

/** Return null if the answer to `request` shows that it cannot be watched. `refresh` notices a deletion. */
export function createWatchControl(request, response) {
  const hasIdentifiers = response.identifiers?.length > 0;
  if (!request.terms && !request.names && !hasIdentifiers) return null;
  const search = { ...request, query: hasIdentifiers ? request.query : undefined };
  const saveWatch = createWatchSaver(search);
  const element = createElement("div.stack");
  const createRow = (control) => createText("div.row", control, createText("bdi.muted", describeWatch(search)));

  async function createWatch() {
    const { notices = [] } = await saveWatch();
    const details = notices.map(({ detail }) => createText("p", detail));
    setChildren(
      element,
      createRow(createElement("a", { href: "#watches" }, "Watching for new matches")),
      details.length > 0 &&
        createElement("div", { role: "alert" }, createNotice("warning", "The watch may miss documents", details)),
    );
  }

  async function refresh() {
    if (!form.parentNode && !(await findWatch(search).catch(() => null))) setChildren(element, form);
  }

  const button = createText("button", "Watch for new matches");
  const form = createForm("The watch was not confirmed", createWatch, createRow(button));
  setChildren(element, form);
  return { element, refresh };
}
