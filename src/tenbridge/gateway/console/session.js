// Stores the token. It lasts as long as the browser tab, and is never sent as a cookie.
//
// Browsers copy session storage to duplicated tabs and to history entries, where a sign-out cannot remove it.
// So a token is valid only with the session id in local storage, which all pages of this gateway share.

const TOKEN_KEY = "tenbridge-token";
const SESSION_KEY = "tenbridge-session";

export const getSessionId = () => localStorage.getItem(SESSION_KEY);

export const getToken = () =>
  getSessionId() && getSessionId() === sessionStorage.getItem(SESSION_KEY)
    ? sessionStorage.getItem(TOKEN_KEY)
    : null;

export function setToken(token) {
  const sessionId = getSessionId() ?? crypto.randomUUID();
  localStorage.setItem(SESSION_KEY, sessionId);
  sessionStorage.setItem(SESSION_KEY, sessionId);
  sessionStorage.setItem(TOKEN_KEY, token);
}

export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Invalidate the tokens of all tabs. The other tabs receive a "storage" event. */
export const endSession = () => localStorage.removeItem(SESSION_KEY);
