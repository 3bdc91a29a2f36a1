// Writes that are cancelled if they get no answer, so that none is applied after a later one.

import { callApi } from "./api.js";

// By subject, the cancellation of its last write, until a gateway has confirmed it.
const pendingCancellations = new Map();

async function cancelPendingWrite(subject) {
  const cancellation = pendingCancellations.get(subject);
  if (!cancellation) return;
  try {
    await callApi("v1/cancellations", { body: cancellation });
  } catch (error) {
    // Release 0.2.0 cannot cancel it.
    if (![400, 403].includes(error.problem.status)) throw error;
  }
  if (pendingCancellations.get(subject) === cancellation) pendingCancellations.delete(subject);
}

/** Like `callApi`. Writes with one `subject` can undo each other. */
export async function postCancellableWrite(subject, path, body) {
  await cancelPendingWrite(subject);
  const key = crypto.randomUUID();
  try {
    return await callApi(path, { body, headers: { "Idempotency-Key": key } });
  } catch (error) {
    if (error.problem.status < 500 || error.problem.code === "signed_out") throw error;
    const content = new TextEncoder().encode(JSON.stringify(body));
    const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", content));
    pendingCancellations.set(subject, {
      idempotency_key: key,
      path: `/${path}`,
      body_sha256: Array.from(digest, (each) => each.toString(16).padStart(2, "0")).join(""),
      body_bytes: content.length,
      item_count: 1,
    });
    // After a failure, the subject's next write sends it again.
    cancelPendingWrite(subject).catch(() => {});
    throw error;
  }
}
