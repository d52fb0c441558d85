// What early calls save and cost for each runbook.

import { controlBadges, guessingButton, holdButton } from "./controls.js";
import { h } from "./dom.js";
import { count, duration, percent } from "./format.js";
import { runbookLink } from "./place.js";
import { routesCard } from "./routes.js";
import { accuracy, statisticsPage, waste } from "./statistics.js";
import { link, note, table } from "./widgets.js";

/** @param {Visit} visit */
export function runbooksPage(visit) {
  return [figures(visit), routesCard(visit)];
}

/** @param {Visit} visit */
function figures(visit) {
  /** @param {Figures} runbook @returns {Level} */
  const level = ({ name }) => ({ level: "runbook", name });
  return statisticsPage(visit, "runbooks", "Runbooks", ({ runbooks, tools }, controls, definitions) => {
    const throttled = new Map(tools.map(({ name, throttled }) => [name, throttled ?? []]));
    /** @param {Figures} runbook */
    const reasons = ({ name }) =>
      definitions.get(name)?.tools?.map((tool) => throttled.get(tool)?.map((why) => note(`${tool}: ${why}`)));
    return table(runbooks, ({ name }) => name, [
      [
        "Runbook",
        ({ name }) => [
          link(runbookLink(visit.namespace, name), name),
          note(`version ${count(definitions.get(name)?.version)}`),
        ],
        "name",
      ],
      ["Completed", (row) => [count(row.completed), row.failed > 0 && note(`${count(row.failed)} failed`)], "number"],
      [
        "Time saved",
        (row) => [
          duration(row.saved_ms),
          row.serial_ms > 0 && note(`${percent(row.saved_ms / row.serial_ms)} of serial`),
        ],
        "number",
      ],
      ["By guessing", (row) => duration(row.saved_by_guessing_ms), "number"],
      [
        "Accuracy",
        (row) =>
          accuracy(
            row.accuracy,
            row.steps.reduce((sum, { results }) => sum + results, 0),
            "result",
          ),
        "number",
      ],
      ["Waste", waste, "number"],
      ["Throttled or held", (row) => [controlBadges(controls, level(row)), reasons(row)], "wide reasons"],
      [
        "Controls",
        (row) =>
          h("div", "actions", holdButton(visit, controls, level(row)), guessingButton(visit, controls, level(row))),
        "controls",
      ],
    ]);
  });
}
