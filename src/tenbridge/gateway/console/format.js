// Times, counts and the wording of missing banks.

import { createText } from "./dom.js";

const MISSING_REASONS = {
  unreachable: "could not be reached",
  incompatible: "runs an incompatible release",
  timeout: "did not answer in time",
  incomplete: "could search only a part of its documents",
  version_not_ready: "is still building the index of this model version",
  overloaded: "is overloaded",
  refused: "is closed to your bank, requires a purpose, or your bank's quota there is used up",
  withheld: "does not release a field of the filter",
};

export const formatCount = (count, noun) => `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;

export const formatTime = (unixSeconds) =>
  new Date(unixSeconds * 1000).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

export function formatDuration(seconds) {
  if (seconds < 90) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  const hours = Math.floor(minutes / 60);
  return [hours && `${hours} h`, minutes % 60 && `${minutes % 60} min`].filter(Boolean).join(" ");
}

export function formatFinish(remainingSeconds) {
  if (remainingSeconds === null) return "not known yet";
  const time = new Date(Date.now() + remainingSeconds * 1000).toLocaleTimeString([], { timeStyle: "short" });
  return `in ${formatDuration(remainingSeconds)} (${time})`;
}

export const describeMissingReason = (reason) => MISSING_REASONS[reason] ?? reason;

export function createMissingList(missingSites) {
  const createItem = ({ site, reason }) =>
    createText("li", createText("b", site), ` ${describeMissingReason(reason)}`);
  return createText("ul.missing", missingSites.map(createItem));
}
