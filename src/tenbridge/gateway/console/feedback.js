// The buttons that mark a hit of the own bank as relevant or not.

import { createElement, createForm, createText } from "./dom.js";
import { postCancellableWrite } from "./writes.js";

export function createFeedbackControl(query, hit) {
  const createChoice = (label, value) => createElement("button", { value, "aria-pressed": "false" }, label);
  const buttons = [createChoice("Relevant", "true"), createChoice("Not relevant", "false")];
  async function sendFeedback(submitter) {
    await postCancellableWrite(`feedback ${hit.id}`, "v1/feedback", { query, id: hit.id, relevant: submitter.value === "true" });
    for (const button of buttons) {
      button.setAttribute("aria-pressed", String(button === submitter));
      button.classList.toggle("primary", button === submitter);
    }
  }
  return createForm("Your feedback was not confirmed", sendFeedback, createText("div.toolbar", buttons));
}
