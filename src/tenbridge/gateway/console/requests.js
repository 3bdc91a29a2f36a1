// An analyst's own access requests.

import { createButton, createText, openDialog } from "./dom.js";
import { createReleasedContent, createRequestList } from "./request-list.js";

export function createRequestsPage() {
  return createRequestList({
    path: "v1/access-requests",
    initialState: "",
    describeParty: (request) => `to ${request.site}`,
    getAction: (request) => (request.state === "approved" ? { label: "Read", open: openContent } : null),
  });
}

function openContent(request, _reload, confirm) {
  // The owner has withdrawn the approval or removed the document since the list was loaded.
  if (!request.content) return confirm(request, "The content is no longer released.", "warning");
  openDialog(`Released by ${request.site}`, (close) =>
    createText(
      "div.stack",
      createText("bdi.name", request.document_id),
      createReleasedContent(request.content),
      createText("div.buttons", createButton("Close", close)),
    ),
  );
}
