// Calls the gateway.

import { describeProblem } from "./problems.js";
import { getSessionId, getToken } from "./session.js";

const TIMEOUT_MS = 30_000;
// A proxy can answer in JSON too, so a response counts only if it has the members of its route.
const RESPONSE_MEMBERS = [
  [/^GET v1\/identity$/, ["site", "name", "roles"]],
  [/^GET v1\/status$/, ["site", "active_version", "problems"]],
  [/^GET v1\/consortium$/, ["active_version", "sites", "models"]],
  [/^POST v1\/search$/, ["model_version", "hits", "coverage", "missing_sites"]],
  [/^POST v1\/search\/batch$/, ["results"]],
  [/^GET v1\/access-(requests|inbox)\?/, ["requests", "next_cursor", "missing_sites"]],
  [/^GET v1\/access-inbox\//, ["request", "document"]],
  [/^(GET|POST) v1\/access-(requests|inbox)/, ["request_id", "requester_site", "state"]],
  [/^GET v1\/watches$/, ["watches"]],
  [/^(POST|DELETE) v1\/watches/, ["watch_id"]],
  [/^GET v1\/watch-events\?/, ["events", "next_cursor"]],
  [/^GET v1\/document(s\/|\?)/, ["id", "text"]],
  [/^POST v1\/feedback$/, ["id", "relevant"]],
  [/^POST v1\/cancellations$/, ["cancelled_key"]],
];
const PROBLEM_MEMBERS = ["type", "title", "status", "code", "detail"];

/** `problem` is the RFC 9457 body of the response. */
export class ApiError extends Error {
  constructor(problem) {
    super(describeProblem(problem));
    this.problem = problem;
  }
}

/**
 * Send a GET by default, or a POST when there is a `body`. A refused token also dispatches "unauthenticated".
 * A response that arrives after a sign-out is discarded, and the call fails.
 */
export async function callApi(path, { body, headers, method = body ? "POST" : "GET" } = {}) {
  const [token, sessionId] = [getToken(), getSessionId()];
  const [, members] = RESPONSE_MEMBERS.find(([pattern]) => pattern.test(`${method} ${path}`));
  let response, text;
  try {
    response = await fetch(path, {
      method,
      body: body && JSON.stringify(body),
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json", ...headers },
      cache: "no-store",
      redirect: "manual",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    text = await response.text();
  } catch {
    throw new ApiError({ code: "unreachable", detail: "The gateway did not answer." });
  }
  if (token !== getToken() || sessionId !== getSessionId())
    throw new ApiError({ code: "signed_out", detail: "You have signed out." });
  const content = parseObject(text, response.ok ? members : PROBLEM_MEMBERS);
  if (!content || content.unknown_path) {
    const detail = "The response did not come from the gateway. A proxy may require you to sign in again.";
    throw new ApiError({ code: "unexpected_response", detail });
  }
  if (response.status === 401) window.dispatchEvent(new Event("unauthenticated"));
  if (!response.ok) throw new ApiError(content);
  return content;
}

/** Return null unless `text` is a JSON object with all `members`. */
function parseObject(text, members) {
  try {
    const content = JSON.parse(text, keepLargeInteger);
    return members.every((name) => Object.hasOwn(content, name)) ? content : null;
  } catch {
    return null;
  }
}

/** Return the same text for equal JSON values, whatever the order of their members and the spelling of numbers. */
export function formatCanonicalJson(value) {
  const isObject = (each) => each && Object.getPrototypeOf(each) === Object.prototype;
  const sortMembers = (_key, each) =>
    isObject(each) ? Object.fromEntries(Object.entries(each).sort(([left], [right]) => (left < right ? -1 : 1))) : each;
  return JSON.stringify(JSON.parse(JSON.stringify(value), keepLargeInteger), sortMembers);
}

// An account number stored as a JSON number can have more digits than a double.
function keepLargeInteger(_key, value, context) {
  const isLarge = typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER;
  if (!isLarge) return value;
  return context ? JSON.rawJSON(context.source) : `about ${value} (this browser rounds it)`;
}
