// A foreign hit's button that requests access, or the state of the user's request for it.

import { callApi } from "./api.js";
import { createButton, createElement, createField, createForm, createText, openDialog, setChildren } from "./dom.js";

const MAX_PAGE_SIZE = 200;
// Of several requests for one document, the first of these states counts.
const STATE_LABELS = { approved: "Access approved", pending: "Access requested", declined: "Access declined" };

/** Return a function that creates a hit's element. It asks each bank once for the user's requests. */
export function createAccessActions() {
  const requestsBySite = new Map();

  function showState(element, hit, state) {
    const link = createElement("a", { href: "#requests" }, STATE_LABELS[state]);
    setChildren(element, link, state === "declined" && [" ", createRequestButton(element, hit, "Request again")]);
  }

  async function findState(hit) {
    if (!requestsBySite.has(hit.site)) requestsBySite.set(hit.site, listRequests(hit.site));
    const requests = (await requestsBySite.get(hit.site)).filter((each) => each.document_id === hit.id);
    return Object.keys(STATE_LABELS).find((state) => requests.some((each) => each.state === state));
  }

  function createRequestButton(element, hit, label) {
    const onRequested = (request) => showState(element, hit, request.state);
    const button = createButton(label, async () => {
      button.disabled = true;
      const state = await findState(hit);
      button.disabled = false;
      if (button.isConnected && [undefined, "declined"].includes(state)) openRequestDialog(hit, onRequested);
    });
    return button;
  }

  return (hit) => {
    const element = createText("span.action");
    element.append(createRequestButton(element, hit, "Request access"));
    findState(hit).then((state) => state && showState(element, hit, state));
    return element;
  };
}

/** A failure only hides states: the user can still send a request, which then reports the cause. */
async function listRequests(site) {
  const requests = [];
  const parameters = new URLSearchParams({ site, limit: MAX_PAGE_SIZE });
  for (;;) {
    const page = await callApi(`v1/access-requests?${parameters}`).catch(() => ({ requests: [] }));
    requests.push(...page.requests);
    if (!page.next_cursor) return requests;
    parameters.set("cursor", page.next_cursor);
  }
}

function openRequestDialog(hit, onRequested) {
  const justification = createElement("textarea", { required: true, rows: 4, maxlength: 2000 });
  // One key for the dialog: sending again after a timeout does not create a second request.
  const headers = { "Idempotency-Key": crypto.randomUUID() };
  openDialog("Request access", (close) => {
    async function sendRequest() {
      const body = { site: hit.site, id: hit.id, justification: justification.value };
      const request = await callApi("v1/access-requests", { body, headers });
      close();
      onRequested(request);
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
