// An approver's inbox. Nothing is selected for release until the approver selects it.

import { callApi, formatCanonicalJson } from "./api.js";
import {
  createButton,
  createElement,
  createError,
  createField,
  createForm,
  createNotice,
  createText,
  formatValue,
  openDialog,
} from "./dom.js";
import { createDocumentText, createReleasedContent, createRequestList } from "./request-list.js";
import { postCancellableWrite } from "./writes.js";

const PATH = "v1/access-inbox";

export function createInboxPage() {
  return createRequestList({
    path: PATH,
    initialState: "pending",
    describeParty: describeRequester,
    getAction: ({ state }) =>
      ["pending", "approved"].includes(state) ? { label: "Review", open: openReview, openRefused } : null,
  });
}

const describeRequester = (request) => [
  "by ",
  createText("bdi", request.requester),
  ` at ${request.requester_site}`,
];

/** A closed site refuses reviews, but its approvals must be checked and withdrawn before it reopens. */
const openRefused = (request, ...others) => openReview({ request, isRefused: true }, ...others);

function openReview(review, reload, confirm, notice = null, noteText = "") {
  const { request, document: reviewed, is_requester_blocked: isBlocked, isRefused = false } = review;
  // Another approver has declined the request, or the document was removed, since the list was loaded.
  if (!reviewed && !isRefused)
    return confirm(request, `There is nothing to review: the request is ${request.state} now.`, "warning");
  const isPending = request.state === "pending";
  const selection = isPending && !isRefused && createSelection(reviewed);
  const note = createElement("input", { maxlength: 2000, placeholder: "Optional; the requester sees it" });
  note.value = noteText;
  // The dialog would otherwise scroll to its first control, and a long justification would hide the notice.
  if (notice) Object.assign(notice, { tabIndex: -1, autofocus: true });
  const path = `${PATH}/${encodeURIComponent(request.request_id)}`;
  const dialog = openDialog("Review request", (close) => {
    async function sendDecision({ value: decision }) {
      const fields = decision === "approval" ? selection.read() : { if_state: request.state };
      const body = { note: note.value || undefined, ...fields };
      let decided;
      try {
        decided = await postDecision(path, decision, body, reviewed);
      } catch (error) {
        const { code, status, state } = error.problem;
        if (code === "signed_out" || status === 400) throw error;
        reload();
        // The decision may take effect after this reload.
        dialog.addEventListener("close", reload);
        if (status !== 409 || state || !dialog.open) throw new Error(describeFailedDecision(error));
        const title = "The document has changed, and nothing was released. Review its new content.";
        openReview(await callApi(path), reload, confirm, createError(title, error), note.value);
      }
      dialog.removeEventListener("close", reload);
      close();
      if (decided) confirm(decided, describeDecision(decided));
    }
    const form = createForm(
      "The decision was not confirmed",
      sendDecision,
      notice,
      createText(
        "p",
        createText("bdi.name", request.document_id),
        ", requested ",
        describeRequester(request),
      ),
      createNotice("info", "Justification", createText("p.content", request.justification)),
      !isRefused && (isPending ? selection.elements : createReleasedContent(request.content)),
      isBlocked && createBlockWarning(request),
      createField("Note", note),
      createText(
        "div.buttons",
        createButton("Cancel", close),
        createElement("button.danger", { value: "denial" }, isPending ? "Decline" : "Withdraw approval"),
        selection && createElement("button.primary", { value: "approval" }, "Approve and release"),
      ),
    );
    // Enter in a field would otherwise press the first submit button, which declines.
    form.addEventListener("keydown", (event) => {
      if (event.key === "Enter" && event.target.matches("input")) event.preventDefault();
    });
    return form;
  });
}

/** Loading a document again gives it a new revision. The approval applies to that if its content is the reviewed one. */
async function postDecision(path, decision, body, reviewed) {
  try {
    return await postCancellableWrite(path, `${path}/${decision}`, body);
  } catch (error) {
    if (decision !== "approval" || error.problem.status !== 409 || error.problem.state) throw error;
    const { document: current } = await callApi(path);
    const formatContent = ({ text, metadata }) => formatCanonicalJson([text, metadata]);
    if (!current || formatContent(current) !== formatContent(reviewed)) throw error;
    return postCancellableWrite(path, `${path}/${decision}`, { ...body, revision: current.revision });
  }
}

const createBlockWarning = ({ requester_site: site }) =>
  createNotice(
    "warning",
    `Your bank has blocked ${site}.`,
    createText("p", "It cannot read approved content now, but can as soon as the block ends."),
  );

function describeDecision({ state, withdrawn, requester_site: site }) {
  if (state === "approved") return `Approved. The content is released to ${site}.`;
  return state === "declined" ? (withdrawn ? "The approval is withdrawn." : "Declined.") : "The request has ended.";
}

function describeFailedDecision({ problem: { status, state }, message: detail }) {
  if (state) {
    const release = state === "approved" ? " Its content is released; review it again to withdraw that." : "";
    return `The request was ${state} after you opened it. This decision changed nothing.${release}`;
  }
  return status < 500 ? detail : `${detail} The decision may have taken effect: check the request's state.`;
}

/** Return the controls, and `read`, which returns the fields of an approval. */
function createSelection(reviewed) {
  const createChoice = (input, ...label) => createText("label.choice", input, createText("span", label));
  const excerpt = createElement("textarea", {
    rows: 3,
    "aria-label": "Excerpt to release",
    placeholder: "Copy a passage of the text. Write [redacted] for each omission.",
    hidden: true,
  });
  const onchange = () => (excerpt.hidden = !excerptOnly.checked);
  const [noText, excerptOnly, fullText] = [true, false, false].map((checked) =>
    createElement("input", { type: "radio", name: "text", checked, onchange }),
  );
  const fields = Object.entries(reviewed.metadata).map(([name, value]) => ({
    name,
    label: [createText("b", name), ` ${formatValue(value)}`],
    input: createElement("input", { type: "checkbox" }),
  }));
  function read() {
    const approval = {
      revision: reviewed.revision,
      full_text: fullText.checked,
      excerpt: excerptOnly.checked ? excerpt.value : undefined,
      metadata_fields: fields.filter(({ input }) => input.checked).map(({ name }) => name),
    };
    if (excerptOnly.checked && !excerpt.value.trim()) throw new Error("Enter the excerpt to release.");
    if (noText.checked && !approval.metadata_fields.length)
      throw new Error("Select text or metadata to release.");
    return approval;
  }
  const createGroup = (legend, ...choices) =>
    createText("fieldset.choices", createText("legend", legend), choices);
  const elements = [
    createDocumentText(reviewed.text),
    createGroup(
      "Text to release",
      createChoice(noText, "None"),
      createChoice(excerptOnly, "An excerpt"),
      createChoice(fullText, "The full text"),
      excerpt,
    ),
    fields.length > 0 &&
      createGroup(
        "Metadata to release",
        fields.map(({ input, label }) => createChoice(input, label)),
      ),
  ];
  return { elements, read };
}
