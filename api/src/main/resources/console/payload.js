// Shows a user's value. Only its start is laid out, because megabytes of text would freeze the tab.

import { h } from "./dom.js";
import { count } from "./format.js";
import { indent } from "./json.js";
import { button, note } from "./widgets.js";

const MAX_SHOWN_CHARACTERS = 20_000;

/** @param {Payload} json @param {string} fileName */
export function payload(json, fileName) {
  const cut = json.length > MAX_SHOWN_CHARACTERS;
  return h(
    "div",
    "payload",
    h("pre", { tabIndex: 0 }, indent(json.slice(0, MAX_SHOWN_CHARACTERS)), cut && "…"),
    cut &&
      h(
        "div",
        "actions",
        note(`The first ${count(MAX_SHOWN_CHARACTERS)} of ${count(json.length)} characters`),
        button("Download all", () => download(json, fileName), "small"),
      ),
  );
}

/** @param {Payload} json @param {string} fileName */
function download(json, fileName) {
  const href = URL.createObjectURL(new Blob([json], { type: "application/json" }));
  h("a", { href, download: `${fileName}.json` }).click();
  URL.revokeObjectURL(href);
}
