// A forgotten hold swallows pages, so every page shows the holds that are in force.

import { get, path } from "./api.js";
import { holdButton, levelName } from "./controls.js";
import { h, update } from "./dom.js";
import { clip } from "./format.js";
import { keepCurrent } from "./live.js";
import { when } from "./widgets.js";

/** @param {Visit} visit */
export function holdBanner(visit) {
  const banner = h("aside", { className: "holds", "aria-label": "Holds" });
  // The page below reports any trouble in reaching the cluster.
  keepCurrent(visit.signal, async (signal) => {
    /** @type {Controls} */
    const controls = await get(path(visit.namespace, "controls"), signal);
    const lines = controls.holds.map((hold) => {
      const name = levelName(visit, hold);
      const text = h(
        "p",
        {},
        h("strong", {}, `Writes of ${name} are held`),
        ` by ${hold.by}, `,
        when(hold.at),
        hold.reason && h("span", { title: hold.reason }, `: ${clip(hold.reason, 200)}`),
      );
      return h("div", { "data-key": name }, text, holdButton(visit, controls, hold));
    });
    update(banner, lines);
  });
  return banner;
}
