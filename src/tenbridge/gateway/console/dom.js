// Builds the page. Strings become text nodes, so nothing that a user wrote is ever parsed as markup.

const isPresent = (child) => child !== null && child !== undefined && child !== false;

/** `selector` is "tag.class.class". An attribute named "on..." is a listener. Absent children are skipped. */
export function createElement(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  if (classes.length) element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (isPresent(value)) element.setAttribute(name, value === true ? "" : value);
  }
  setChildren(element, children);
  return element;
}

export function setChildren(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(isPresent));
}

export const createText = (selector, ...children) => createElement(selector, {}, children);

/** `tone` is "good", "warning", "bad", "info" or "neutral". The text carries the meaning, never the colour. */
export const createBadge = (tone, text) => createText(`span.badge.${tone}`, text);

export const createNotice = (tone, title, ...details) =>
  createText(`div.notice.${tone}`, createText("strong", title), details);

export const createError = (title, error) =>
  createElement("div", { role: "alert" }, createNotice("bad", title, createText("p", error.message)));

export const createField = (label, control) => createText("label.field", createText("span", label), control);

export const createButton = (text, onclick) => createElement("button", { type: "button", onclick }, text);

/** Unlike an input element, it keeps pasted line breaks. Enter submits its form, and Shift+Enter adds a line. */
export function createMultilineInput(attributes) {
  function onkeydown(event) {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    event.target.form.requestSubmit();
  }
  return createElement("textarea.multiline", { ...attributes, rows: 1, onkeydown });
}

export function createTable(label, headers, rows) {
  const createRow = ([first, ...others]) =>
    createText(
      "tr",
      createElement("th", { scope: "row" }, first),
      others.map((cell) => createText("td", cell)),
    );
  const head = createText(
    "tr",
    headers.map((header) => createElement("th", { scope: "col" }, header)),
  );
  return createElement(
    "div.table",
    { role: "region", "aria-label": label, tabindex: 0 },
    createText("table", createText("thead", head), createText("tbody", rows.map(createRow))),
  );
}

export const formatValue = (value) => (typeof value === "string" ? value : JSON.stringify(value));

export function createMetadata(metadata) {
  const createEntry = ([name, value]) =>
    createText("div", createText("dt", name), createText("dd", formatValue(value)));
  const entries = Object.entries(metadata);
  return entries.length > 0 && createText("dl.metadata", entries.map(createEntry));
}

/** A form that disables its buttons while `submit(submitter)` runs, and shows the error if that fails. */
export function createForm(failureTitle, submit, ...children) {
  const failure = createElement("div");
  const fields = createText("fieldset", children);
  async function onsubmit(event) {
    event.preventDefault();
    setChildren(failure);
    fields.disabled = true;
    try {
      await submit(event.submitter);
    } catch (error) {
      setChildren(failure, createError(failureTitle, error));
      if (failure.isConnected) failure.scrollIntoView({ block: "nearest" });
      else if (error.problem?.code !== "signed_out") openErrorDialog(failure);
    } finally {
      fields.disabled = false;
      event.submitter?.focus({ preventScroll: true });
    }
  }
  return createElement("form.stack", { onsubmit }, fields, failure);
}

/** Shows the error of a form that was closed while it was being sent. */
function openErrorDialog(failure) {
  openDialog("Error", (close) =>
    createText("div.stack", failure, createText("div.buttons", createButton("Close", close))),
  );
}

/** Call `refresh` now, and then `intervalMs` after each call, until `page` is removed. A hidden tab skips it. */
export async function refreshWhileShown(page, refresh, intervalMs) {
  do {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  } while (page.isConnected);
}

/** Show and return a modal dialog. `createContent(close)` returns its children. */
export function openDialog(title, createContent) {
  const dialog = createElement("dialog", { "aria-label": title, onclose: () => dialog.remove() });
  setChildren(
    dialog,
    createText("h2", title),
    createContent(() => dialog.close()),
  );
  document.querySelector("main").append(dialog);
  dialog.showModal();
  return dialog;
}
