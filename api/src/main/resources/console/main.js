// Shows the page that the address names, or the sign-in form.

import { get, Problem } from "./api.js";
import { clusterPage } from "./cluster-page.js";
import { h } from "./dom.js";
import { findPage } from "./find-page.js";
import { frame } from "./frame.js";
import { finishSignIn, isBackFromIssuer } from "./issuer.js";
import { listPage } from "./list-page.js";
import { keepCurrent } from "./live.js";
import { here } from "./place.js";
import { runbookPage } from "./runbook-page.js";
import { runbooksPage } from "./runbooks-page.js";
import { callerIn, signOut, token } from "./session.js";
import { signInPage } from "./sign-in-page.js";
import { startPage } from "./start-page.js";
import { toolsPage } from "./tools-page.js";
import { empty } from "./widgets.js";
import { workflowPage } from "./workflow-page.js";

let session = new AbortController();
let visit = new AbortController();

/** @param {string} [whySignedOut] */
function start(whySignedOut) {
  session.abort();
  session = new AbortController();
  if (!token()) {
    document.title = "Sign in · Forkline";
    document.body.replaceChildren(signInPage(whySignedOut));
    document.querySelector("input")?.focus();
    return;
  }
  const notice = keepCurrent(session.signal, async (signal) => {
    const me = await get("/v1/whoami", signal).catch((error) => {
      if (error instanceof Problem && error.status === 403) signOut(error.message);
      throw error;
    });
    const show = () => open(me);
    addEventListener("hashchange", show, { signal: session.signal });
    show();
    return "ended";
  });
  document.body.replaceChildren(h("main", {}, notice));
}

/** @param {WhoAmI} me */
function open(me) {
  visit.abort();
  visit = new AbortController();
  const place = here(me.namespace ?? "default");
  const caller = callerIn(me, place.namespace);
  const context = { ...place, caller, signal: AbortSignal.any([session.signal, visit.signal]) };
  const focused = document.activeElement?.id ?? "";
  const main = h("main", { tabIndex: -1 }, page(context));
  document.title = `${place.id ?? place.section} · ${place.namespace} · Forkline`;
  document.body.replaceChildren(...frame(context), main);
  // Changing a filter changes the address, and must not cost the keyboard its place.
  (document.getElementById(focused) ?? main).focus({ preventScroll: true });
  scrollTo(0, 0);
}

/** @param {Visit} visit @returns {Child} */
function page(visit) {
  switch (visit.section) {
    case "workflows":
      return visit.id ? workflowPage(visit, visit.id) : listPage(visit);
    case "runbooks":
      return visit.id ? runbookPage(visit, visit.id) : runbooksPage(visit);
    case "start":
      return startPage(visit);
    case "find":
      return findPage(visit);
    case "tools":
      return toolsPage(visit);
    case "cluster":
      return clusterPage(visit);
    default:
      return empty("There is no such page", "Choose one from the bar above.");
  }
}

addEventListener("session", (event) => start(event instanceof CustomEvent ? event.detail : undefined));
// Signing out in one tab signs out all that share the token.
addEventListener("storage", () => token() || start());
addEventListener("keydown", (event) => {
  if (event.key !== "/" || document.querySelector("dialog, :is(input, textarea, select):focus")) return;
  event.preventDefault();
  document.querySelector("input")?.focus();
});
if (isBackFromIssuer()) finishSignIn().catch((error) => start(error.message));
else start();
