// One runbook: a version's text, and what the cluster has learned of the latest.

import { get, path } from "./api.js";
import { h, update } from "./dom.js";
import { explanation } from "./explanation.js";
import { dateAndClock } from "./format.js";
import { members } from "./json.js";
import { keepCurrent } from "./live.js";
import { longText } from "./payload.js";
import { runbookLink, sectionLink, startLink } from "./place.js";
import { routesOf } from "./routes.js";
import { callout, card, factList, heading, link, needing, note, startButton } from "./widgets.js";

/** @param {Visit} visit @param {string} name */
export function runbookPage(visit, name) {
  const { namespace, query } = visit;
  const url = path(namespace, "runbooks", name);
  const top = h("div", "stack", heading(name));
  const body = h("div", "stack");
  const notice = keepCurrent(visit.signal, async (signal) => {
    /** @type {RunbookText} */
    const latest = await get(`${url}?text=true`, signal);
    const wanted = Number(query.get("version") ?? latest.version);
    const isOlder = wanted >= latest.oldest_version && wanted < latest.version;
    /** @type {RunbookText} */
    const shown = isOlder ? await get(`${url}?text=true&version=${wanted}`, signal) : latest;
    update(top, about(visit, shown, latest.version));
    update(
      body,
      wanted !== shown.version && callout("warn", `Version ${wanted} is not kept`, h("p", {}, "This is the latest.")),
      isOlder
        ? callout(
            "warn",
            "This is an older version",
            h(
              "p",
              {},
              "New workflows run ",
              link(runbookLink(namespace, name), `version ${latest.version}`),
              ", which has the figures.",
            ),
          )
        : explanation(visit, name),
      card("Text", h("div", "source", longText(shown.text, `${name}.yaml`))),
      note("A runbook is stored without its comments, and without the order of its fields."),
    );
    return "ended";
  });
  return [
    h("nav", "crumbs", link(sectionLink(namespace, "runbooks"), "← Runbooks")),
    top,
    notice,
    body,
    routesOf(visit, name),
  ];
}

/** @param {Visit} visit @param {RunbookText} shown @param {number} latest */
function about(visit, { name, version, oldest_version, changed_at, changed_by, owner, document }, latest) {
  const { namespace, caller } = visit;
  const start =
    version === latest
      ? startButton(visit, "Start…", startLink(namespace, name))
      : needing(
          caller,
          "admin",
          startButton(visit, "Start this version…", startLink(namespace, name, { version: String(version) }), ""),
        );
  const kept = Array.from({ length: latest - oldest_version + 1 }, (_, age) => latest - age);
  const picker = h(
    "select",
    { id: "version", className: "small", "aria-label": "Version" },
    kept.map((value) =>
      h("option", { value, selected: value === version }, `${value}${value === latest ? " (latest)" : ""}`),
    ),
  );
  picker.onchange = () => location.assign(runbookLink(namespace, name, Number(picker.value)));
  return [
    heading(name, start),
    factList({
      Version: picker,
      Applied: `${dateAndClock(changed_at)} by ${changed_by}`,
      Owner: owner,
      Workflows: link(sectionLink(namespace, "workflows", { runbook: name }), "Show them"),
    }),
    h("p", "description", JSON.parse(members(document).get("description") ?? '""')),
  ];
}
