// One committed step. Its values are laid out only when it is opened.

import { h } from "./dom.js";
import { clip, dateAndClock } from "./format.js";
import { payload } from "./payload.js";
import { workflowLink } from "./place.js";
import { statusBadge } from "./status.js";
import { badge, link } from "./widgets.js";

/**
 * @param {string} namespace @param {Step} step
 * @param {LateResolution[]} [late] the words on its doubts that came after it had carried on
 */
export function stepEntry(namespace, step, late = []) {
  // A list's other items may still be in doubt.
  const settled = late.length > 0 && !step.args?.startsWith("[") && late.at(-1)?.resolved.outcome;
  const summary = h(
    "summary",
    {},
    h("strong", {}, step.index === undefined ? step.id : `${step.id}[${step.index}]`),
    h("code", {}, clip(step.error ?? step.output ?? "", 120)),
    (step.resolved || late.length > 0) && badge("warn", "Resolved"),
    step.settled_by && badge("plain", `Found by ${step.settled_by}`),
    step.shared_from && badge("plain", "Shared"),
    step.carried_on && badge("warn", "Carried on"),
    settled ? badge("plain", settled === "applied" ? "Applied" : "Not applied") : statusBadge(step),
  );
  const entry = h("details", { open: step.status === "failed" || late.length > 0 }, summary);
  entry.addEventListener("toggle", () => entry.append(contents(namespace, step, late)), { once: true });
  return h("li", {}, entry);
}

/** @param {Resolution} resolution */
function whoResolved({ index, by, at, outcome, forced, new_key }) {
  const what = index === undefined ? "it" : `the item at index ${index}`;
  const how = forced ? ", by force," : new_key ? ", with a new key," : "";
  return `${by} resolved ${what} as ${outcome.replace("_", " ")}${how} on ${dateAndClock(at)}.`;
}

/** @param {string} namespace @param {Step} step @param {LateResolution[]} late */
function contents(namespace, { id, status, args, output, error, resolved, shared_from, carried_on }, late) {
  // Only on_item_error gives an item in doubt a row. Otherwise its place holds null.
  const hasRows = status === "in_doubt" && output?.startsWith("[") && !JSON.parse(output).includes(null);
  const remarks = [
    status === "skipped" && "Its condition was false.",
    carried_on &&
      `The runbook says to go on, so later steps read ${hasRows ? "the rows below" : "its output as null"}.`,
    shared_from && [
      "This write was sent by ",
      link(workflowLink(namespace, shared_from), shared_from),
      ", which has the same key.",
    ],
    ...(resolved ? (resolved.items ?? [resolved]).map(whoResolved) : []),
    ...late.map(({ write, resolved }) =>
      whoResolved({ ...resolved, index: args?.startsWith("[") ? write : undefined }),
    ),
  ];
  return h(
    "div",
    "contents",
    remarks.map((remark) => remark && h("p", {}, remark)),
    error && [h("h3", {}, "Error"), h("blockquote", { tabIndex: 0 }, error)],
    args && [h("h3", {}, "Arguments"), payload(args, `${id}-arguments`)],
    output && [h("h3", {}, "Output"), payload(output, `${id}-output`)],
  );
}
