// The buttons that mark a hit of the own bank as relevant or not.

import { callApi } from "./api.js";
import { createElement, createForm, createText } from "./dom.js";

export function createFeedbackControl(query, hit) {
  const createChoice = (label, value) => createElement("button", { value, "aria-pressed": "false" }, label);
  const buttons = [createChoice("Relevant", "true"), createChoice("Not relevant", "false")];
  async function sendFeedback(submitter) {
    await callApi("v1/feedback", { body: { query, id: hit.id, relevant: submitter.value === "true" } });
    for (const button of buttons) {
      button.setAttribute("aria-pressed", String(button === submitter));
      button.classList.toggle("primary", button === submitter);
    }
  }
  return createForm("Your feedback was not confirmed", sendFeedback, createText("div.toolbar", buttons));
}
