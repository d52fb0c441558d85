// What `forkline explain` says of a runbook, kept current.

import { get, path } from "./api.js";
import { h, update } from "./dom.js";
import { count, duration, NONE, percent, plural } from "./format.js";
import { keepCurrent } from "./live.js";
import { accuracy, missingCounts } from "./statistics.js";
import { badge, card, figure, note, table } from "./widgets.js";

/** @param {Visit} visit @param {string} name */
export function explanation({ namespace, signal: left }, name) {
  const body = h("div", "stack");
  const notice = keepCurrent(left, async (signal) => {
    /** @type {[Explanation, Statistics]} */
    const [explained, statistics] = await Promise.all([
      get(path(namespace, "runbooks", name, "explanation"), signal),
      get(path(namespace, "statistics"), signal),
    ]);
    const figures = statistics.runbooks.find((row) => row.name === name);
    update(
      body,
      missingCounts(statistics),
      totals(explained, figures),
      steps(explained, figures),
      advice(explained),
      safety(explained),
    );
  });
  return [notice, body];
}

/** @param {Explanation} explained @param {RunbookFigures} [figures] */
function totals({ unit, serial, parallel, speculative }, figures) {
  const { completed = 0, failed = 0, saved_ms = 0, serial_ms = 0 } = figures ?? {};
  /** @param {string} label @param {CriticalPath} longest */
  const estimate = (label, { time }) =>
    figure(label, unit === "ms" ? duration(time) : plural(time, "call"), "if every step runs, without waits");
  return h(
    "section",
    "card figures",
    figure("Completed", count(completed), failed > 0 && `${count(failed)} failed`),
    figure("Time saved", duration(saved_ms), serial_ms > 0 && `${percent(saved_ms / serial_ms)} of serial`, "good"),
    estimate("One step at a time", serial),
    estimate("Without guesses", parallel),
    estimate("Every guess right", speculative),
  );
}

/** @param {Explanation} explained @param {RunbookFigures} [figures] */
function steps({ steps }, figures) {
  const slowest = Math.max(1, ...steps.map(({ median_ms }) => median_ms ?? 0));
  const results = new Map(figures?.steps.map(({ id, results }) => [id, results]));
  /** @param {ExplainedStep} step */
  const time = ({ median_ms }) =>
    median_ms === undefined
      ? NONE
      : [duration(median_ms), h("div", { className: "meter busy", style: `--share: ${median_ms / slowest}` })];
  return card(
    "Steps",
    table(steps, ({ id }) => id, [
      ["Step", ({ id, reads }) => [id, reads.length > 0 && note(`reads ${reads.join(", ")}`)], "name"],
      ["Kind", ({ kind }) => badge(kind === "write" ? "warn" : "plain", kind)],
      ["Tool", ({ tool }) => tool ?? NONE],
      ["Usual time", time, "gauge"],
      ["Guessed right", (step) => accuracy(step.accuracy, results.get(step.id), "result"), "number"],
    ]),
  );
}

/** Advice is shown as it comes, so a new kind needs no change here. @param {Explanation} explained */
function advice({ advice, brakes, sharing }) {
  const lines = [...advice, ...brakes, ...sharing.advice].map((line) =>
    typeof line === "string"
      ? h("li", {}, line)
      : h(
          "li",
          {},
          line.text,
          " ",
          Boolean(line.saves_ms || line.saves_calls) &&
            badge("good", `Saves ${line.saves_calls ? plural(line.saves_calls, "call") : duration(line.saves_ms)}`),
        ),
  );
  return card(
    "What would make it faster",
    h(
      "ul",
      "advice",
      lines.length > 0 ? lines : h("li", {}, "Nothing is known to. With right guesses, every read starts at once."),
    ),
  );
}

/** @param {Explanation} explained */
function safety({ safety }) {
  return (
    safety.length > 0 &&
    card(
      "Its lock and undos",
      h(
        "ul",
        "advice",
        safety.map((line) => h("li", {}, line)),
      ),
    )
  );
}
