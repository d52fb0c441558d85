// Shows a user's value. Only its start is laid out, because megabytes of text would freeze the tab.

import { h } from "./dom.js";
import { count } from "./format.js";
import { indent } from "./json.js";
import { button, note } from "./widgets.js";

const MAX_SHOWN_CHARACTERS = 20_000;

/** @param {Payload} json @param {string} fileName */
export function payload(json, fileName) {
  return longText(json, `${fileName}.json`, indent);
}

/** @param {string} text @param {string} fileName @param {(start: string) => string} [layOut] */
export function longText(text, fileName, layOut = (start) => start) {
  const cut = text.length > MAX_SHOWN_CHARACTERS;
  return h(
    "div",
    "payload",
    h("pre", { tabIndex: 0 }, layOut(text.slice(0, MAX_SHOWN_CHARACTERS)), cut && "…"),
    cut &&
      h(
        "div",
        "actions",
        note(`The first ${count(MAX_SHOWN_CHARACTERS)} of ${count(text.length)} characters`),
        button("Download all", () => download(text, fileName), "small"),
      ),
  );
}

/** @param {string} text @param {string} fileName */
function download(text, fileName) {
  const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
  h("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}
