// Workflows, with those that need a person first.

import { get, path } from "./api.js";
import { h, update } from "./dom.js";
import { clip, count } from "./format.js";
import { filterForm, listQuery } from "./list-filters.js";
import { keepCurrent } from "./live.js";
import { sectionLink, workflowLink } from "./place.js";
import { snagFinder } from "./snags.js";
import { needsPerson, statusBadge, took } from "./status.js";
import { badge, card, empty, heading, link, note, table, when } from "./widgets.js";

/** @param {Visit} visit */
export function listPage(visit) {
  const results = h("div", "stack");
  const withSnags = snagFinder(visit);
  const notice = keepCurrent(visit.signal, async (signal) => {
    /** @type {WorkflowPage} */
    const page = await get(`${path(visit.namespace, "workflows")}?${listQuery(visit.query)}`, signal);
    update(results, groups(visit, { ...page, workflows: withSnags(page.workflows) }));
  });
  return [heading("Workflows"), filterForm(visit), notice, results];
}

/** @param {Visit} visit @param {WorkflowPage} page */
function groups({ namespace, query }, { workflows, next }) {
  if (workflows.length === 0 && !next) {
    return query.size > 0
      ? empty("No workflow fits these filters", link(sectionLink(namespace, "workflows"), "Show all workflows"))
      : empty("No workflows yet", "Start one with ", h("code", {}, "forkline run RUNBOOK"), ". It will appear here.");
  }
  const urgent = workflows.filter(needsPerson);
  const rest = workflows.filter((workflow) => !needsPerson(workflow));
  /** @param {string} cursor */
  const page = (cursor) => sectionLink(namespace, "workflows", { ...Object.fromEntries(query), cursor });
  const more = next && rest.length === 0 ? "+" : "";
  return [
    urgent.length > 0 && urgentCard(namespace, urgent, more),
    rest.length > 0 && restCard(namespace, rest, urgent.length > 0 ? "Others" : "Newest first"),
    h(
      "nav",
      { className: "pages", "aria-label": "Pages" },
      query.has("cursor") && link(page(""), "← First page"),
      next && link(page(next), "Next page →"),
    ),
  ];
}

/** @param {string} namespace @param {ListedWorkflow[]} workflows @param {string} more */
function urgentCard(namespace, workflows, more) {
  const rows = table(workflows, ({ id }) => id, [
    ["Workflow", ({ id }) => link(workflowLink(namespace, id), id), "name"],
    ["Status", statusBadge, "status"],
    ["Runbook", ({ runbook }) => runbook, "runbook"],
    ["Waiting for", question, "wide"],
    ["Started", ({ started_at }) => when(started_at), "number"],
  ]);
  return h(
    "section",
    { className: "card urgent", "data-key": "urgent" },
    h("h2", {}, `Needs a person (${workflows.length}${more})`),
    rows,
  );
}

/** @param {string} namespace @param {ListedWorkflow[]} workflows @param {string} title */
function restCard(namespace, workflows, title) {
  const rows = table(workflows, ({ id }) => id, [
    ["Workflow", ({ id }) => link(workflowLink(namespace, id), id), "name"],
    ["Status", statusOrSnag, "status"],
    ["Runbook", ({ runbook }) => runbook, "runbook"],
    ["Committed steps", ({ committed_steps }) => count(committed_steps), "number"],
    ["Took", took, "number"],
    ["Started", ({ started_at }) => when(started_at), "number"],
  ]);
  const section = card(title, rows);
  section.dataset.key = "rest";
  return section;
}

/** @param {ListedWorkflow} workflow */
function statusOrSnag(workflow) {
  const { snag } = workflow;
  return snag ? [badge(snag.tone, snag.title), snag.reason && note(snag.reason)] : statusBadge(workflow);
}

/** @param {ListedWorkflow} workflow */
function question({ waiting, in_doubt, doubt_count }) {
  if (in_doubt) {
    const others = doubt_count ? ` It is one of ${doubt_count} in doubt.` : "";
    return [`Did the write of “${in_doubt.step}” take effect?${others}`, note(clip(in_doubt.reason, 120))];
  }
  if (waiting?.for === "hold") return `A release of its write to “${waiting.tool}”`;
  const end = waiting?.deadline ?? waiting?.until;
  return [clip(waiting?.message ?? "", 160), end && note("Times out ", when(end))];
}
