// Which alerts start which runbook.

import { get, path } from "./api.js";
import { h, update } from "./dom.js";
import { keepCurrent } from "./live.js";
import { payload } from "./payload.js";
import { runbookLink } from "./place.js";
import { card, link, note, table, when } from "./widgets.js";

const MOST_SHOWN = 20;

/** @param {string} namespace @param {AbortSignal} signal @returns {Promise<Route[]>} */
async function list(namespace, signal) {
  return (await get(path(namespace, "routes"), signal)).routes;
}

/** All of the namespace's, in the order in which they are tried. @param {Visit} visit */
export function routesCard({ namespace, signal: left }) {
  const place = h("div", "stack");
  keepCurrent(left, async (signal) => {
    const routes = await list(namespace, signal);
    const rows = table(routes, ({ name }) => name, [
      ["Route", ({ name }) => name, "name"],
      ["Starts", ({ runbook }) => link(runbookLink(namespace, runbook), runbook), "name"],
      ["Owner", ({ owner }) => owner ?? note("none"), "wide"],
      ["Applied", (route) => [when(route.changed_at), note(`by ${route.changed_by}`)], "name"],
    ]);
    update(place, routes.length > 0 && card("Routes", rows));
  });
  return place;
}

/** The documents of those that start one runbook. @param {Visit} visit @param {string} runbook */
export function routesOf({ namespace, signal: left }, runbook) {
  const place = h("div", "stack");
  keepCurrent(left, async (signal) => {
    const own = (await list(namespace, signal)).filter((route) => route.runbook === runbook);
    /** @type {Required<Route>[]} */
    const shown = await Promise.all(
      own.slice(0, MOST_SHOWN).map(({ name }) => get(path(namespace, "routes", name), signal)),
    );
    update(
      place,
      shown.map(({ name, document }) => card(`Route ${name}`, h("div", "source", payload(document, `${name}.json`)))),
      own.length > shown.length && note(`${own.length - shown.length} more routes start it.`),
    );
    return "ended";
  });
  return place;
}
