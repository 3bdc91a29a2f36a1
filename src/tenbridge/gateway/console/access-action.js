// A foreign hit's button that requests access, or the state of the user's request for it.

import { callApi } from "./api.js";
import { createButton, createElement, createField, createForm, createText, openDialog, setChildren } from "./dom.js";

const MAX_PAGE_SIZE = 200;
// Of several requests for one document, the first of these states counts.
const STATE_LABELS = { approved: "Access approved", pending: "Access requested", declined: "Access declined" };

const isOpen = (state) => state === "approved" || state === "pending";

function getState(requests, hit) {
  const states = new Set(requests.filter((each) => each.document_id === hit.id).map((each) => each.state));
  return Object.keys(STATE_LABELS).find((state) => states.has(state));
}

/** Return a function that creates a hit's element. For the states, it asks each bank once for the user's requests. */
export function createAccessActions() {
  const requestsBySite = new Map();

  function showState(element, hit, state, remark = null) {
    const link = createElement("a", { href: "#requests" }, STATE_LABELS[state]);
    setChildren(element, link, remark, state === "declined" && [" ", createRequestButton(element, hit, "Request again")]);
  }

  /** A failure only hides states: the user can still send a request, which then reports the cause. */
  async function findState(hit) {
    if (!requestsBySite.has(hit.site)) requestsBySite.set(hit.site, listRequests(hit.site).catch(() => []));
    return getState(await requestsBySite.get(hit.site), hit);
  }

  function createRequestButton(element, hit, label) {
    const onRequested = (state, remark) => showState(element, hit, state, remark);
    const button = createButton(label, async () => {
      button.disabled = true;
      // Another row or tab may have requested the document since the states were read.
      requestsBySite.delete(hit.site);
      const state = await findState(hit);
      const earlierRequests = ((await requestsBySite.get(hit.site)) ?? []).filter((each) => each.document_id === hit.id);
      button.disabled = false;
      if (isOpen(state)) onRequested(state);
      else if (element.isConnected) openRequestDialog(hit, earlierRequests.length, onRequested);
    });
    return button;
  }

  return (hit) => {
    const element = createText("span.action");
    const button = createRequestButton(element, hit, "Request access");
    element.append(button);
    findState(hit).then((state) => state && button.parentNode && showState(element, hit, state));
    return element;
  };
}

async function listRequests(site) {
  const requests = [];
  const parameters = new URLSearchParams({ site, limit: MAX_PAGE_SIZE });
  for (;;) {
    const page = await callApi(`v1/access-requests?${parameters}`);
    if (page.missing_sites.length) throw new Error(`${site} did not say whether it has your request. Try again in a moment.`);
    requests.push(...page.requests);
    if (!page.next_cursor) return requests;
    parameters.set("cursor", page.next_cursor);
  }
}

async function postRequest(body) {
  try {
    return await callApi("v1/access-requests", { body });
  } catch (error) {
    // A gateway of release 0.2.0 behind the same address knows only the header, which also covers the text.
    if (error.problem.status !== 400 || !error.problem.detail.includes("request_key")) throw error;
    const headers = { "Idempotency-Key": body.request_key };
    return callApi("v1/access-requests", { body: { ...body, request_key: undefined }, headers });
  }
}

/** The user's requests for a document are numbered, so that another tab or an edited text names the same one. */
function openRequestDialog(hit, number, onRequested) {
  const justification = createElement("textarea", { required: true, rows: 4, maxlength: 2000 });
  const sentTexts = new Set();
  openDialog("Request access", (close) => {
    async function sendRequest() {
      const [text, isRetry] = [justification.value, sentTexts.has(justification.value)];
      sentTexts.add(text);
      for (;;) {
        const body = { site: hit.site, id: hit.id, justification: text, request_key: `console-${number}` };
        const request = await postRequest(body);
        // A closed request is an earlier one that the list lacked, unless it is the answer to a retry.
        if (isOpen(request.state) || (isRetry && request.justification === text)) {
          close();
          return onRequested(request.state, request.justification !== text && " with your earlier justification");
        }
        number++;
      }
    }
    return createForm(
      "The request was not confirmed",
      sendRequest,
      createText(
        "p",
        createText("b", hit.site),
        " decides what to release of ",
        createText("bdi.name", hit.id),
        ".",
      ),
      createField("Justification", justification),
      createText("p.muted", "That bank's approver sees your name and this text."),
      createText("div.buttons", createButton("Cancel", close), createText("button.primary", "Send request")),
    );
  });
}
