// Keeps part of a page current, and says so when it is not.

import { Problem } from "./api.js";
import { h, update } from "./dom.js";
import { clock } from "./format.js";
import { callout } from "./widgets.js";

const REFRESH_MS = 2_000;

/**
 * Runs `refresh` again and again, until the reader leaves, it returns "ended", or it is refused for good.
 * A hidden tab asks for nothing: a browser has only six connections to a host, for all its tabs.
 * @param {AbortSignal} left
 * @param {(signal: AbortSignal, reached: () => void) => Promise<"ended" | void>} refresh
 *   one that lasts calls `reached` once it has an answer
 * @returns {HTMLElement} where trouble is reported
 */
export function keepCurrent(left, refresh) {
  const notice = h("div", { className: "notice", role: "alert" }, h("p", "loading", "Loading…"));
  /** @type {Date | undefined} */
  let lastAnswer;
  const reached = () => {
    lastAnswer = new Date();
    update(notice);
  };

  async function round() {
    const hidden = new AbortController();
    const signal = AbortSignal.any([left, hidden.signal]);
    document.addEventListener("visibilitychange", () => hidden.abort(), { signal });
    try {
      const outcome = await refresh(signal, reached);
      reached();
      return outcome;
    } catch (error) {
      if (signal.aborted) return;
      update(notice, trouble(error, lastAnswer));
      return error instanceof Problem && error.passing ? undefined : "ended";
    } finally {
      hidden.abort();
    }
  }

  (async () => {
    while (!left.aborted && (await round()) !== "ended") await nextTurn(left);
  })();
  return notice;
}

/** Ends every pause, because something has just changed. */
export function refreshNow() {
  dispatchEvent(new Event("changed"));
}

/** Over after a pause, or at once after a change; never while the tab is hidden. @param {AbortSignal} left */
function nextTurn(left) {
  const over = new AbortController();
  const signal = AbortSignal.any([left, over.signal]);
  const wake = () => document.hidden || over.abort();
  setTimeout(wake, REFRESH_MS);
  addEventListener("changed", wake, { signal });
  document.addEventListener("visibilitychange", wake, { signal });
  return new Promise((resolve) => signal.addEventListener("abort", resolve));
}

/** @param {unknown} error @param {Date} [lastAnswer] */
function trouble(error, lastAnswer) {
  if (!(error instanceof Problem)) {
    reportError(error);
    return callout("bad", "The console has failed", h("p", {}, `Reload the page. ${error}`));
  }
  const titles = new Map([
    [403, "Your token may not see this"],
    [404, "Not found"],
    [410, "Its history is gone"],
  ]);
  return callout(
    error.passing ? "warn" : "plain",
    error.passing ? "Not up to date. Trying again…" : (titles.get(error.status) ?? "Refused"),
    h("p", {}, error.message, lastAnswer && ` What you see is from ${clock(lastAnswer)}.`),
  );
}
