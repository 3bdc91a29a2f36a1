// Calls the gateway.

import { getSessionId, getToken } from "./session.js";

const TIMEOUT_MS = 30_000;

/** `problem` is the RFC 9457 body of the response. */
export class ApiError extends Error {
  constructor(problem) {
    super(problem.detail);
    this.problem = problem;
  }
}

/**
 * Send a GET, or a POST when there is a `body`. A refused token also dispatches "unauthenticated".
 * A response that arrives after a sign-out is discarded, and the call fails.
 */
export async function callApi(path, { body, headers } = {}) {
  const [token, sessionId] = [getToken(), getSessionId()];
  let response, content;
  try {
    response = await fetch(path, {
      method: body ? "POST" : "GET",
      body: body && JSON.stringify(body),
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json", ...headers },
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    content = JSON.parse(await response.text(), keepLargeInteger);
  } catch {
    throw new ApiError({ code: "unreachable", detail: "The gateway did not answer." });
  }
  if (token !== getToken() || sessionId !== getSessionId())
    throw new ApiError({ code: "signed_out", detail: "You have signed out." });
  if (response.status === 401) window.dispatchEvent(new Event("unauthenticated"));
  if (!response.ok) throw new ApiError(content);
  return content;
}

// An account number stored as a JSON number can have more digits than a double.
function keepLargeInteger(_key, value, context) {
  const isLarge = typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER;
  return isLarge && context ? JSON.rawJSON(context.source) : value;
}
