// What early calls save and cost for each tool, and how near the tool is to its limits.

import { get } from "./api.js";
import { controlBadges, guessingButton, holdButton } from "./controls.js";
import { h, update } from "./dom.js";
import { count, duration } from "./format.js";
import { keepCurrent } from "./live.js";
import { poolsCard } from "./pools.js";
import { accuracy, statisticsPage, waste } from "./statistics.js";
import { note, table } from "./widgets.js";

/** @param {Visit} visit */
export function toolsPage(visit) {
  const pools = h("div", "stack");
  keepCurrent(visit.signal, async (signal) => {
    const page = await get(`/v1/namespaces/${visit.namespace}/pools`, signal);
    update(pools, poolsCard(page.pools));
  });
  return [figures(visit), pools];
}

/** @param {Visit} visit */
function figures(visit) {
  /** @param {Figures} tool @returns {Level} */
  const level = ({ name }) => ({ level: "tool", name });
  return statisticsPage(visit, "tools", "Tools", ({ tools }, controls, definitions) => {
    const effect = (/** @type {Figures} */ tool) => definitions.get(tool.name)?.effect;
    // A read is never held, and a write is never sent on a guess.
    const bearing = (/** @type {Figures} */ tool) => ({
      ...controls,
      [effect(tool) === "write" ? "guessing" : "holds"]: [],
    });
    return table(tools, ({ name }) => name, [
      ["Tool", (row) => [row.name, note(effect(row))], "name"],
      [
        "Calls",
        (row) => [count(row.calls), row.calls > 0 && note(`${duration(row.tool_ms / row.calls)} each`)],
        "number",
      ],
      ["Time saved", (row) => duration(row.saved_ms), "number"],
      ["Accuracy", (row) => accuracy(row.accuracy, row.speculative_calls, "early call"), "number"],
      ["Waste", waste, "number"],
      [
        "Open",
        (row) => [count(row.open_calls), Boolean(row.queued_calls) && note(`${count(row.queued_calls)} queued`)],
        "number",
      ],
      ["Limits", (row) => limits(row, effect(row) !== "write"), "limits"],
      [
        "Throttled or held",
        (row) => [
          controlBadges(bearing(row), level(row)),
          row.throttled?.map((why) => note(why)),
          row.not_early && note(`Its reads do not start early, because ${row.not_early}.`),
        ],
        "wide reasons",
      ],
      [
        "Controls",
        (row) => (effect(row) === "write" ? holdButton : guessingButton)(visit, controls, level(row)),
        "controls",
      ],
    ]);
  });
}

/** @param {ToolFigures} tool @param {boolean} guessed whether it can be called on a guess */
function limits({ max_concurrency, max_rate, found_concurrency, too_many_requests }, guessed) {
  const known = [
    max_concurrency && `${count(max_concurrency)} open`,
    max_rate && `${count(max_rate)} a second`,
    guessed && found_concurrency && `${count(found_concurrency)} open (found, for guesses)`,
  ].filter(Boolean);
  return [
    known.join(", ") || note("none known"),
    Boolean(too_many_requests) && note(`${count(too_many_requests)} answered 429`),
  ];
}
