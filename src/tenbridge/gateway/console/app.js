// Sign-in and navigation.

import { callApi } from "./api.js";
import { createConsortiumPage } from "./consortium.js";
import {
  createButton,
  createElement,
  createError,
  createField,
  createForm,
  createNotice,
  createText,
  setChildren,
} from "./dom.js";
import { createInboxPage } from "./inbox.js";
import { createRequestsPage } from "./requests.js";
import { createSearchPage } from "./search.js";
import { clearToken, endSession, getSessionId, getToken, setToken } from "./session.js";
import { createWatchesPage } from "./watches.js";

// The gateway enforces the roles. Here they only select the pages that are offered.
const PAGES = [
  { hash: "#search", title: "Search", role: "analyst", create: createSearchPage, keepsState: true },
  { hash: "#watches", title: "Watches", role: "analyst", create: createWatchesPage },
  { hash: "#requests", title: "My requests", role: "analyst", create: createRequestsPage },
  { hash: "#inbox", title: "Inbox", role: "approver", create: createInboxPage },
  { hash: "#consortium", title: "Consortium", create: createConsortiumPage },
];

const main = document.querySelector("main");
const navigation = document.querySelector("nav");
const account = document.querySelector("#account");
const keptPages = new Map();
// The session id and token under which `keptPages` were filled.
let keptSession = null;
let identity = null;

function showContent(title, content) {
  document.title = `${title} · Tenbridge`;
  setChildren(main, content);
  main.querySelector("[role=searchbox], input[type=password]")?.focus();
  if (!main.contains(document.activeElement)) main.querySelector("h1").focus();
}

function showPage() {
  if (!identity) return;
  const pages = PAGES.filter((page) => !page.role || identity.roles.includes(page.role));
  const current = pages.find((page) => page.hash === location.hash) ?? pages[0];
  const createLink = (page) =>
    createElement("a", { href: page.hash, "aria-current": page === current && "page" }, page.title);
  setChildren(navigation, pages.map(createLink));
  const content = keptPages.get(current) ?? current.create(identity);
  if (current.keepsState) keptPages.set(current, content);
  content.dispatchEvent(new Event("show"));
  showContent(current.title, [createElement("h1", { tabindex: -1 }, current.title), content]);
}

async function startSession() {
  identity = await callApi("v1/identity");
  const session = `${getSessionId()} ${getToken()}`;
  if (session !== keptSession) keptPages.clear();
  keptSession = session;
  const description = createText(
    "span",
    createText("b", identity.name),
    ` · ${identity.roles.join(", ")} at ${identity.site}`,
  );
  setChildren(account, description, createButton("Sign out", signOut));
  showPage();
}

function resumeSession() {
  if (getToken()) startSession().catch(showSessionError);
  else showSignIn();
}

/** Only a refusal shows that the token is invalid. */
function showSessionError(error) {
  if (error.problem?.status === 401 || !getToken()) return showSignIn(error.message);
  const buttons = [createButton("Sign out", signOut), createButton("Retry", resumeSession)];
  const content = createText(
    "section.card.sign-in.stack",
    createText("h1", "Not connected"),
    createError("Your token could not be checked", error),
    createText("div.buttons", buttons),
  );
  showContent("Not connected", content);
}

function signOut() {
  endSession();
  showSignIn();
}

function clearPage() {
  identity = null;
  for (const element of [main, navigation, account]) setChildren(element);
}

function showSignIn(message) {
  clearToken();
  clearPage();
  keptPages.clear();
  const token = createElement("input", { type: "password", required: true, autocomplete: "off" });
  async function signIn() {
    if (!/^[!-~]+$/.test(token.value.trim())) throw new Error("A token has no spaces or accented letters.");
    setToken(token.value.trim());
    try {
      await startSession();
    } catch (error) {
      clearToken();
      throw error;
    }
  }
  const content = createText(
    "section.card.sign-in.stack",
    createText("h1", "Sign in"),
    createText(
      "p.muted",
      "Use the token from your bank's administrator. It is kept until you close this tab.",
    ),
    message && createElement("div", { role: "alert" }, createNotice("warning", message)),
    createForm("Not signed in", signIn, createField("Token", token), createText("button.primary", "Sign in")),
  );
  showContent("Sign in", content);
}

window.addEventListener("hashchange", showPage);
window.addEventListener(
  "unauthenticated",
  () => identity && showSignIn("Your token has expired or was revoked."),
);
window.addEventListener("storage", () => identity && !getToken() && showSignIn());
// The back/forward cache restores a page as it was left, so it is left empty until the token is checked.
window.addEventListener("pagehide", clearPage);
window.addEventListener("pageshow", resumeSession);
