// Calls the gateway. The token lasts as long as the browser tab and is never sent as a cookie.

const TOKEN_KEY = "tenbridge-token";
const TIMEOUT_MS = 30_000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** `problem` is the RFC 9457 body of the response. */
export class ApiError extends Error {
  constructor(problem) {
    super(problem.detail);
    this.problem = problem;
  }
}

/** Send a GET, or a POST when there is a `body`. A refused token also dispatches "unauthenticated". */
export async function callApi(path, { body, headers } = {}) {
  const token = getToken();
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
  if (response.status === 401 && token === getToken()) window.dispatchEvent(new Event("unauthenticated"));
  if (!response.ok) throw new ApiError(content);
  return content;
}

// An account number stored as a JSON number can have more digits than a double.
function keepLargeInteger(_key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) && context ? context.source : value;
}
