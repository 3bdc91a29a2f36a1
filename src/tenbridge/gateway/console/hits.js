// A list of hits, and the dialog that requests access to one.

import { callApi } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createForm,
  createMetadata,
  createText,
  openDialog,
  setChildren,
} from "./dom.js";

const PREVIEW_LENGTH = 420;

export const createHitList = (hits, identity, ranking, holdsIdentifier) =>
  createText(
    "ol.card.list",
    hits.map((hit) => createHit(hit, identity, ranking, holdsIdentifier)),
  );

function createHit(hit, identity, ranking, holdsIdentifier) {
  const isOwn = hit.site === identity.site;
  const action = createElement("span.action");
  const onRequested = () =>
    setChildren(action, createElement("a", { href: "#requests" }, "Access requested"));
  if (!isOwn)
    setChildren(
      action,
      createButton("Request access", () => openRequestDialog(hit, onRequested)),
    );
  return createText(
    "li",
    createText(
      "div.row",
      createBadge(isOwn ? "info" : "neutral", isOwn ? `${hit.site} · your bank` : hit.site),
      createText("bdi.name", hit.id),
      createText("span.score", `score ${hit.score.toFixed(2)}`),
      action,
    ),
    ranking === "hybrid" && createText("p.muted.matches", describeMatches(hit.matched_terms, holdsIdentifier)),
    isOwn && createPreview(hit.text ?? ""),
    createMetadata(hit.metadata),
  );
}

/** An identifier in a field or in another spelling is no scored word. */
function describeMatches(terms, holdsIdentifier) {
  if (holdsIdentifier && !terms?.length) return "Holds the identifier in its text or in a field.";
  if (!terms) return "This bank does not say which words match.";
  return terms.length ? `Contains: ${terms.join(", ")}` : "Contains none of the scored words as typed.";
}

function createPreview(text) {
  const paragraph = createText("p.content", text);
  if (text.length > PREVIEW_LENGTH) {
    const showAll = createButton("Show all", () => setChildren(paragraph, text));
    const { index } = new Intl.Segmenter().segment(text).containing(PREVIEW_LENGTH);
    setChildren(paragraph, `${text.slice(0, index)}… `, showAll);
  }
  return paragraph;
}

function openRequestDialog(hit, onRequested) {
  const justification = createElement("textarea", { required: true, rows: 4, maxlength: 2000 });
  // One key for the dialog: sending again after a timeout does not create a second request.
  const headers = { "Idempotency-Key": crypto.randomUUID() };
  openDialog("Request access", (close) => {
    async function sendRequest() {
      const body = { site: hit.site, id: hit.id, justification: justification.value };
      await callApi("v1/access-requests", { body, headers });
      close();
      onRequested();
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
