// The list's filters, which live in the address.

import { get, path } from "./api.js";
import { h } from "./dom.js";
import { searchLink } from "./find-page.js";
import { keepCurrent } from "./live.js";
import { sectionLink } from "./place.js";
import { STATUSES } from "./status.js";
import { field } from "./widgets.js";

const PAGE_SIZE = "50";
const AWAITED = new Map([
  ["approval", "Needs approval"],
  ["hold", "Write held"],
]);
const PERIODS = [
  ["", "Any time"],
  ["15", "Last 15 minutes"],
  ["60", "Last hour"],
  ["1440", "Last 24 hours"],
  ["10080", "Last 7 days"],
  ["between", "Between…"],
];

/** The API's query for the address's. @param {URLSearchParams} query */
export function listQuery(query) {
  const known = ["status", "waiting_for", "runbook", "label", "since", "until", "cursor"];
  const asked = new URLSearchParams([...query].filter(([name]) => known.includes(name)));
  const since = new Date(Date.now() - Number(query.get("last") ?? Number.NaN) * 60_000).toJSON();
  if (since) asked.set("since", since);
  asked.set("limit", PAGE_SIZE);
  return asked;
}

/** @param {Visit} visit */
export function filterForm({ namespace, query, signal }) {
  /** @param {string} name @param {string[][]} options */
  const select = (name, options) =>
    h(
      "select",
      { id: name },
      options.map(([value, label]) => h("option", { value, selected: value === query.get(name) }, label)),
    );
  const statuses = Object.entries(STATUSES).filter(([status]) => status !== "skipped");
  const status = select("status", [
    ["", "Any status"],
    ...AWAITED,
    ...statuses.map(([value, [, label]]) => [value, label]),
  ]);
  status.value = query.get("waiting_for") ?? status.value;
  const label = h("input", {
    id: "label",
    type: "search",
    placeholder: "service=cart",
    autocapitalize: "none",
    spellcheck: false,
  });
  const runbook = select("runbook", [["", "Any runbook"], ...query.getAll("runbook").map((name) => [name, name])]);
  const last = select("last", PERIODS);
  const [since, until] = ["since", "until"].map((id) =>
    h("input", { id, type: "datetime-local", value: local(query.get(id)) }),
  );
  const between = last.value === "between";

  keepCurrent(signal, async (signal) => {
    /** @type {{runbooks: Definition[]}} */
    const { runbooks } = await get(path(namespace, "runbooks"), signal);
    runbook.append(...runbooks.filter(({ name }) => name !== runbook.value).map(({ name }) => h("option", {}, name)));
    return "ended";
  });

  /** @param {Event} event */
  function apply(event) {
    event.preventDefault();
    const range = last.value === "between" && { since: universal(since.value), until: universal(until.value) };
    const chosen = {
      [AWAITED.has(status.value) ? "waiting_for" : "status"]: status.value,
      runbook: runbook.value,
      last: last.value,
      ...range,
    };
    const filters = [...new URLSearchParams(chosen), ...query.getAll("label").map((kept) => ["label", kept])];
    location.assign(
      label.value.trim()
        ? searchLink(namespace, label.value, new URLSearchParams(filters))
        : sectionLink(namespace, "workflows", filters),
    );
  }
  for (const control of [status, runbook, last]) control.onchange = apply;
  return h(
    "form",
    { className: "filters", onsubmit: apply },
    field("Label", label),
    field("Status", status),
    field("Runbook", runbook),
    field("Started", last),
    between && [field("From", since), field("To", until), h("button", {}, "Apply")],
  );
}

/** @param {string | null} time */
function local(time) {
  const date = new Date(time ?? "");
  return new Date(date.getTime() - date.getTimezoneOffset() * 60_000).toJSON()?.slice(0, 16) ?? "";
}

/** @param {string} localTime */
function universal(localTime) {
  return new Date(localTime).toJSON() ?? "";
}
