// Asks for the output of a write that took effect. A missing field could fail the workflow for good.

import { h } from "./dom.js";
import { clip } from "./format.js";
import { field } from "./widgets.js";

/**
 * @param {string[]} own JSON pointers to what the runbook goes on to read
 * @param {string[]} ofSharers the same for other runbooks that may share the write's key
 */
export function outputForm(own, ofSharers) {
  const needed = [...own, ...ofSharers];
  const readers = ofSharers.length > 0 ? "Runbooks that may share its key go" : "The runbook goes";
  const blank = needed.length === 0 ? null : needed.map(keys).reduce(withPath, null);
  const text = h("textarea", { rows: 5, spellcheck: false, value: JSON.stringify(blank, null, 2) });
  const anyway = h("input", { type: "checkbox" });
  const body = [
    needed.length > 0 &&
      h("p", {}, `${readers} on to read ${names(needed)}. Fill in what the tool would have answered.`),
    field("Output, as JSON", text),
    needed.length > 0 &&
      h(
        "label",
        "choice",
        anyway,
        "Record it even if values are missing or wrong, which may fail the workflow for good",
      ),
  ];
  /** The text goes as it was typed, because parsing rounds large integers. */
  function read() {
    const output = parsed(text.value);
    const missing = needed.filter((pointer) => lacks(output, keys(pointer)));
    if (missing.length > 0 && !anyway.checked) throw new Error(`Give a value for ${names(missing)}.`);
    return text.value;
  }
  return { body, read, isForced: () => anyway.checked };
}

/** @param {string} text */
function parsed(text) {
  try {
    return JSON.parse(text);
  } catch {
    throw new Error('That is not JSON. Put names and text in double quotes, as in {"id": "INC-1"}, or write null.');
  }
}

/** @param {string} pointer */
function keys(pointer) {
  return pointer
    .split("/")
    .slice(1)
    .map((key) => key.replaceAll("~1", "/").replaceAll("~0", "~"));
}

/** The key `*` stands for each item or member. @param {any} value @param {string[]} path @returns {boolean} */
function lacks(value, [key, ...rest]) {
  if (value === null || value === undefined) return true;
  if (key === undefined) return false;
  if (key !== "*" || Object.hasOwn(value, key)) return lacks(value[key], rest);
  return typeof value !== "object" || Object.values(value).some((part) => lacks(part, rest));
}

/** @param {string[]} pointers */
function names(pointers) {
  return clip(
    pointers.map((pointer) => (pointer ? `“${keys(pointer).join(".")}”` : "the output itself")).join(", "),
    400,
  );
}

/** The value, with a null at this path. @param {any} value @param {string[]} path @returns {any} */
function withPath(value, [key, ...rest]) {
  if (key === undefined) return value;
  const place = key === "*" ? "0" : key;
  const parent = value ?? (/^\d{1,2}$/.test(place) ? [] : Object.create(null));
  parent[place] = withPath(parent[place] ?? null, rest);
  return parent;
}
