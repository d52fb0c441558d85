// Pools, each with its workers.

import { plural } from "./format.js";
import { badge, card, note, table } from "./widgets.js";

/** Those with no worker come first, since their calls wait. @param {Pool[]} pools */
export function poolsCard(pools) {
  const sorted = pools.toSorted((one, other) => Math.sign(one.workers.length) - Math.sign(other.workers.length));
  const rows = table(sorted, ({ namespace, name }) => `${namespace}/${name}`, [
    ["Pool", ({ namespace, name }) => [name, note(namespace)], "name"],
    [
      "State",
      ({ workers }) =>
        workers.length > 0 ? badge("good", plural(workers.length, "worker")) : badge("bad", "No worker"),
      "status",
    ],
    [
      "Workers",
      ({ workers }) =>
        workers.map(label).join(", ") || "Its tools' calls wait, and then fail. Start a worker with the pool's token.",
      "wide",
    ],
  ]);
  return pools.length > 0 && card("Pools", rows);
}

/** @param {Pool["workers"][number]} worker */
function label({ id, draining }) {
  return draining ? `${id} (draining)` : id;
}
