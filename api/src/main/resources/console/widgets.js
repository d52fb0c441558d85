// The small parts that pages share.

import { h, update } from "./dom.js";
import { dateAndClock, relative } from "./format.js";
import { may } from "./session.js";

/** @param {Tone} tone @param {string} label */
export function badge(tone, label) {
  return h("span", `badge ${tone}`, label);
}

/** @param {Tone} tone @param {string} title @param {Child[]} body */
export function callout(tone, title, ...body) {
  return h("section", `callout ${tone}`, h("h2", {}, title), body);
}

/** @param {string} title @param {Child[]} body */
export function card(title, ...body) {
  return h("section", "card", h("h2", {}, title), body);
}

/** @param {string} title @param {Child[]} advice */
export function empty(title, ...advice) {
  return h("div", "empty", h("strong", {}, title), h("p", {}, advice));
}

/** @param {string} title @param {Child[]} beside */
export function heading(title, ...beside) {
  return h("div", "heading", h("h1", {}, title), beside);
}

/** @param {string} label @param {Child[]} control */
export function field(label, ...control) {
  return h("label", "field", h("span", {}, label), control);
}

/** @param {string} label @param {string} value @param {Child} [remark] @param {Tone} [tone] */
export function figure(label, value, remark, tone) {
  return h("div", `figure ${tone ?? ""}`, h("span", {}, label), h("strong", {}, value), note(remark));
}

/** @param {Child[]} text */
export function note(...text) {
  return h("small", "note", text);
}

/** @param {string} href @param {string} text */
export function link(href, text) {
  return h("a", { href }, text);
}

/** @param {string} time */
export function when(time) {
  return h("time", { dateTime: time, title: dateAndClock(time) }, relative(time));
}

// A page that waits for an approval gets no event for hours, and its deadline must still count down.
setInterval(() => {
  for (const time of document.querySelectorAll("time")) update(time, relative(time.dateTime));
}, 10_000);

/** @param {string} label @param {() => void} onclick @param {string} [className] */
export function button(label, onclick, className) {
  return h("button", { type: "button", className, onclick }, label);
}

/** Leads to the form that starts a workflow, for those who may. @param {Visit} visit @param {string} label @param {string} href */
export function startButton({ caller }, label, href, className = "primary") {
  return needing(
    caller,
    "run",
    button(label, () => location.assign(href), className),
  );
}

/** Disables a button that the caller's role does not allow. @param {Caller} caller @param {Role} role @param {HTMLButtonElement} control */
export function needing(caller, role, control) {
  if (!may(caller, role)) Object.assign(control, { disabled: true, title: `Needs the role ${role}` });
  return control;
}

/**
 * On a narrow screen each row becomes a card, whose cells take their labels from the columns.
 * @template Row
 * @param {Row[]} rows
 * @param {(row: Row) => string} key
 * @param {[title: string, cell: (row: Row) => Child, className?: string][]} columns
 */
export function table(rows, key, columns) {
  const head = columns.map(([title, , className]) => h("th", { scope: "col", className }, title));
  /** @param {Row} row */
  const cells = (row) =>
    columns.map(([title, cell, className]) => h("td", { className, "data-label": title }, cell(row)));
  return h(
    "table",
    "rows",
    h("thead", {}, h("tr", {}, head)),
    h(
      "tbody",
      {},
      rows.map((row) => h("tr", { "data-key": key(row) }, cells(row))),
    ),
  );
}

/** Those that have a value, side by side. @param {Record<string, Child>} facts */
export function factList(facts) {
  const known = Object.entries(facts).filter(([, value]) => value);
  return h(
    "dl",
    "facts",
    known.map(([name, value]) => h("div", {}, h("dt", {}, name), h("dd", {}, value))),
  );
}
