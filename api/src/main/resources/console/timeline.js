// Where a workflow's time went, beside where it would have gone one step at a time.

import { h } from "./dom.js";
import { count, duration, NONE, plural } from "./format.js";
import { card, figure, note } from "./widgets.js";

const MAX_DISCARDED_LANES = 4;
const TICKS_MS = [
  1, 2, 5, 10, 20, 50, 100, 200, 500, 1e3, 2e3, 5e3, 1e4, 3e4, 6e4, 12e4, 3e5, 6e5, 18e5, 36e5, 72e5, 216e5, 864e5,
];
const KINDS = {
  tool: "Tool call",
  repeated: "Calls, with waits between",
  guessed: "Call on a right guess",
  shared: "Another workflow’s call",
  prepared: "Call made before the submission",
  discarded: "Discarded call",
  queue: "Queued or waiting",
  commit: "Commit",
  serial: "Serial run",
};

/** @param {Timeline} timeline */
export function timelineCard(timeline) {
  const { steps, stopped, discarded = [], wait_ms, serial_ms } = timeline;
  if (steps.length === 0 && !stopped && discarded.length === 0) return null;
  const calls = Map.groupBy(discarded, (call) => call.step ?? `step ${call.index + 1}`);
  const reached = new Set(steps.map(({ id }) => id));
  const span = Math.max(1, serial_ms, wait_ms);
  const tick = TICKS_MS.find((ms) => span / ms <= 6) ?? span / 5;
  const rows = [
    steps.map((step) => stepRow(step, calls.get(step.id) ?? [], wait_ms)),
    stopped && stoppedRow(stopped, calls.get(stopped.id) ?? [], wait_ms),
    [...calls]
      .filter(([id]) => !reached.has(id) && id !== stopped?.id)
      .map(([id, wasted]) => row(id, `never reached, ${waste(wasted)}`, discardedLanes(wasted, wait_ms), [])),
  ];
  const columns = ["Waiting", "Tool", "Commit"].map((title) => h("th", { scope: "col", className: "number" }, title));
  return card(
    "Timeline",
    figures(timeline),
    h(
      "table",
      { className: "timeline", style: `--span: ${span}; --tick: ${tick}; --wait: ${wait_ms}` },
      h("thead", {}, h("tr", {}, h("th", { scope: "col" }, "Step"), h("td", "axis", ticks(span, tick)), columns)),
      h("tbody", {}, rows),
    ),
    h(
      "ul",
      "legend",
      Object.entries(KINDS).map(([kind, label]) => h("li", {}, h("i", `span ${kind}`), label)),
    ),
  );
}

/** @param {Timeline} timeline */
function figures({ steps, discarded, wait_ms, serial_ms, parallel_ms, not_early }) {
  const saved = serial_ms - wait_ms;
  const guessed = steps.reduce((sum, step) => sum + step.guessed_calls, 0);
  return h(
    "div",
    "figures",
    figure(discarded ? "This workflow took" : "Committed steps took", duration(wait_ms), plural(steps.length, "step")),
    figure("One step at a time", duration(serial_ms), "with the same tool times"),
    saved > 0
      ? figure("Saved", duration(saved), `${(serial_ms / Math.max(1, wait_ms)).toFixed(1)}× as fast`, "good")
      : figure("Saved", NONE, "no early call was used"),
    saved > 0 &&
      parallel_ms !== undefined &&
      figure("Of that, by guessing", duration(parallel_ms - wait_ms), "parallel mode saves the rest too"),
    figure(
      "Calls on right guesses",
      count(guessed),
      discarded ? `${plural(discarded.length, "call")} discarded` : "discarded calls show at the end",
    ),
    not_early &&
      figure(
        "Reads that do not start early",
        `up to ${not_early.unit === "ms" ? duration(not_early.at_stake) : plural(not_early.at_stake, "call")}`,
        [...new Set(not_early.reads.map(({ tool, why }) => `${tool}: ${why}`))].join("; "),
      ),
  );
}

/** @param {number} span @param {number} tick */
function ticks(span, tick) {
  return Array.from({ length: Math.ceil(span / tick) }, (_, index) =>
    h("span", { style: `--from: ${index * tick}` }, index === 0 ? "0" : duration(index * tick).replace(/ 0 \w+$/, "")),
  );
}

/** @param {TimedStep} step @param {DiscardedCall[]} discarded @param {number} end */
function stepRow(step, discarded, end) {
  const called = step.attempts > 0 || step.shared;
  const real = called
    ? [
        span(step.failed_ms > 0 ? "repeated" : "queue", step.turn_at_ms, step.sent_at_ms),
        span(callKind(step), step.sent_at_ms, step.replied_at_ms),
        span("queue", Math.max(step.turn_at_ms, step.replied_at_ms), step.confirmed_at_ms),
      ]
    : span("queue", step.turn_at_ms, step.turn_at_ms + step.idle_ms);
  const lanes = [
    discardedLanes(discarded, end),
    h("div", "lane", real, span("commit", step.confirmed_at_ms, step.confirmed_at_ms + (step.commit_ms ?? 0))),
    h("div", "lane thin", span("serial", step.serial_start_at_ms, step.serial_end_at_ms)),
  ];
  const remarks = [
    step.status !== "completed" && step.status.replace("_", " "),
    step.guessed && "on a guess",
    step.shared && "shared",
    step.prepared && `prepared ${duration(-step.sent_at_ms)} ahead`,
    step.items !== undefined && plural(step.items, "item"),
    step.attempts > 1 && step.attempts !== step.items && plural(step.attempts, "call"),
    step.failed_ms > 0 && `${duration(step.failed_ms)} in failed calls`,
    discarded.length > 0 && waste(discarded),
  ];
  const times = [step.idle_ms, called ? step.tool_ms + step.failed_ms : undefined, step.commit_ms];
  return row(step.id, remarks.filter(Boolean).join(", "), lanes, times);
}

/** @param {StoppedStep} step @param {DiscardedCall[]} discarded @param {number} end */
function stoppedRow({ id, turn_at_ms, idle_ms }, discarded, end) {
  const lanes = [
    discardedLanes(discarded, end),
    h("div", "lane", span("queue", turn_at_ms, turn_at_ms + (idle_ms ?? 0))),
  ];
  return row(id, discarded.length > 0 ? `stopped, ${waste(discarded)}` : "stopped", lanes, [idle_ms]);
}

/** @param {DiscardedCall[]} calls */
function waste(calls) {
  const causes = Map.groupBy(calls, cause);
  return [...causes].map(([why, some]) => `${some.length} discarded${why}`).join(", ");
}

/** @param {DiscardedCall} call */
function cause({ refuted_by, prepared, kind }) {
  if (kind !== undefined) return ` (${kind})`;
  if (refuted_by !== undefined) return ` (refuted by ${refuted_by})`;
  return prepared ? " (prepared)" : "";
}

/** @param {TimedStep} step */
function callKind({ attempts, guessed, shared, prepared, tool_ms, sent_at_ms, replied_at_ms }) {
  if (prepared) return "prepared";
  if (shared && attempts === 0) return "shared";
  if (tool_ms < replied_at_ms - sent_at_ms) return "repeated";
  return guessed ? "guessed" : "tool";
}

/** @param {string} name @param {string} remark @param {Child} lanes @param {(number | undefined)[]} times */
function row(name, remark, lanes, [queue, tool, commit]) {
  return h(
    "tr",
    { "data-key": name },
    h("th", { scope: "row" }, name, note(remark)),
    h("td", "lanes", lanes),
    Object.entries({ Waiting: queue, Tool: tool, Commit: commit }).map(([label, ms]) =>
      h("td", { className: ms ? "number" : "number zero", "data-label": label }, duration(ms)),
    ),
  );
}

/** Past a few, the calls share lanes. @param {DiscardedCall[]} calls @param {number} end */
function discardedLanes(calls, end) {
  const lanes = Map.groupBy(calls, (_, index) => index % MAX_DISCARDED_LANES);
  return [...lanes.values()].map((lane) =>
    h(
      "div",
      "lane thin",
      lane.map((call) => span("discarded", call.sent_at_ms, Math.min(end, call.replied_at_ms ?? end), cause(call))),
    ),
  );
}

/**
 * The chart begins at the submission, so a bar that is older shows as a stub at its edge.
 * @param {keyof typeof KINDS} kind @param {number} from @param {number} to
 */
function span(kind, from, to, remark = "") {
  // A shared reply that was there already took no time.
  if (to <= from && kind !== "shared") return null;
  const title = `${KINDS[kind]}${remark}: ${duration(to - from)}, from ${moment(from)} to ${moment(to)}`;
  const style = `--from: ${Math.max(0, from)}; --to: ${Math.max(0, to)}`;
  return h("i", { className: `span ${kind}${from < 0 ? " early" : ""}`, role: "img", title, style });
}

/** @param {number} ms */
function moment(ms) {
  return ms < 0 ? `−${duration(-ms)}` : duration(ms);
}
