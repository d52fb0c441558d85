// What the runbooks' page and the tools' page have in common.

import { get, path } from "./api.js";
import { headingControls } from "./controls.js";
import { h, update } from "./dom.js";
import { count, duration, NONE, percent, plural } from "./format.js";
import { keepCurrent } from "./live.js";
import { callout, empty, figure, heading, note } from "./widgets.js";

/**
 * @param {Visit} visit
 * @param {"runbooks" | "tools"} kind
 * @param {string} title
 * @param {(statistics: Statistics, controls: Controls, definitions: Map<string, Definition>) => Child} rows
 */
export function statisticsPage(visit, kind, title, rows) {
  const top = h("div", {}, heading(title));
  const body = h("div", "stack");
  const notice = keepCurrent(visit.signal, async (signal) => {
    const ask = (/** @type {string} */ what) => get(path(visit.namespace, what), signal);
    /** @type {[Statistics, Controls, Record<string, Definition[]>]} */
    const [statistics, controls, defined] = await Promise.all([ask("statistics"), ask("controls"), ask(kind)]);
    const definitions = new Map(defined[kind].map((definition) => [definition.name, definition]));
    update(top, heading(title, headingControls(visit, controls, { level: "namespace" })));
    if (definitions.size === 0) {
      update(body, empty(`No ${kind} yet`, "Define some with ", h("code", {}, "forkline apply FILE"), "."));
      return;
    }
    update(
      body,
      missingCounts(statistics),
      totals(statistics[kind]),
      h("section", "card", rows(statistics, controls, definitions)),
      note(
        `Counted by ${statistics.coordinators.join(", ")}, each since it last started. Waste is discarded calls for each committed one.`,
      ),
    );
  });
  return [top, notice, body];
}

/** @param {Figures[]} rows */
function totals(rows) {
  const sum = (/** @type {"saved_ms" | "saved_by_guessing_ms" | "calls" | "guessed_calls" | "wasted_calls"} */ part) =>
    rows.reduce((total, row) => total + (row[part] ?? 0), 0);
  const calls = sum("calls");
  return h(
    "section",
    "card figures",
    figure("Time saved", duration(sum("saved_ms")), "against serial mode", "good"),
    rows.some((row) => row.saved_by_guessing_ms !== undefined) &&
      figure("Saved by guessing", duration(sum("saved_by_guessing_ms")), "against parallel mode"),
    figure("Committed calls", count(calls)),
    figure(
      "On right guesses",
      count(sum("guessed_calls")),
      calls > 0 && `${percent(sum("guessed_calls") / calls)} of committed calls`,
    ),
    figure("Discarded calls", count(sum("wasted_calls")), "guessed, hedged or made too early"),
  );
}

/** @param {Figures} row */
export function waste({ waste, wasted_calls }) {
  return waste === undefined ? NONE : [waste.toFixed(2), note(`${count(wasted_calls)} discarded`)];
}

/** A share, with how much it rests on. @param {number | undefined} share @param {number | undefined} seen @param {string} noun */
export function accuracy(share, seen, noun) {
  return share === undefined ? NONE : [percent(share), seen !== undefined && note(`from ${plural(seen, noun)}`)];
}

/** @param {Statistics} statistics */
export function missingCounts({ silent = [] }) {
  return h(
    "div",
    "notice",
    silent.length > 0 &&
      callout(
        "warn",
        "These totals are too low",
        h(
          "p",
          {},
          `They lack the counts of ${silent.join(", ")}, which did not answer. A coordinator that restarts counts from zero.`,
        ),
      ),
  );
}
