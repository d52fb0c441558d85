// Workflows, with those that need a person first.

import { get, path } from "./api.js";
import { h, update } from "./dom.js";
import { clip, count } from "./format.js";
import { chosenLabels, labelChips } from "./labels.js";
import { filterForm, listQuery } from "./list-filters.js";
import { keepCurrent } from "./live.js";
import { rememberList, sectionLink, workflowLink } from "./place.js";
import { snagFinder } from "./snags.js";
import { needsPerson, statusBadge, took } from "./status.js";
import { badge, card, empty, heading, link, note, startButton, table, when } from "./widgets.js";

/** @param {Visit} visit */
export function listPage(visit) {
  const results = h("div", "stack");
  rememberList(visit);
  const withSnags = snagFinder(visit);
  const notice = keepCurrent(visit.signal, async (signal) => {
    /** @type {WorkflowPage} */
    const page = await get(`${path(visit.namespace, "workflows")}?${listQuery(visit.query)}`, signal);
    update(results, groups(visit, { ...page, workflows: withSnags(page.workflows) }));
  });
  return [
    heading("Workflows", startButton(visit, "Start a workflow…", sectionLink(visit.namespace, "start"))),
    filterForm(visit),
    chosenLabels(visit),
    notice,
    results,
  ];
}

/** @param {Visit} visit @param {WorkflowPage} page */
function groups({ namespace, query }, { workflows, next }) {
  if (workflows.length === 0 && !next) {
    return query.size > 0
      ? empty("No workflow fits these filters", link(sectionLink(namespace, "workflows"), "Show all workflows"))
      : empty("No workflows yet", "Start one here, or with ", h("code", {}, "forkline run RUNBOOK"), ".");
  }
  const urgent = workflows.filter(needsPerson);
  const rest = workflows.filter((workflow) => !needsPerson(workflow));
  /** @param {string} cursor */
  const page = (cursor) =>
    sectionLink(namespace, "workflows", [...[...query].filter(([name]) => name !== "cursor"), ["cursor", cursor]]);
  /** @param {Summary} workflow */
  const name = ({ id, labels }) => [link(workflowLink(namespace, id), id), labelChips(namespace, labels, query)];
  const more = next && rest.length === 0 ? "+" : "";
  return [
    urgent.length > 0 && urgentCard(name, urgent, more),
    rest.length > 0 && restCard(name, rest, urgent.length > 0 ? "Others" : "Newest first"),
    h(
      "nav",
      { className: "pages", "aria-label": "Pages" },
      query.has("cursor") && link(page(""), "← First page"),
      next && link(page(next), "Next page →"),
    ),
  ];
}

/** @param {(workflow: Summary) => Child} name @param {ListedWorkflow[]} workflows @param {string} more */
function urgentCard(name, workflows, more) {
  const rows = table(workflows, ({ id }) => id, [
    ["Workflow", name, "name"],
    ["Status", statusBadge, "status"],
    ["Runbook", runbookOf, "runbook"],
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

/** @param {(workflow: Summary) => Child} name @param {ListedWorkflow[]} workflows @param {string} title */
function restCard(name, workflows, title) {
  const rows = table(workflows, ({ id }) => id, [
    ["Workflow", name, "name"],
    ["Status", statusOrSnag, "status"],
    ["Runbook", runbookOf, "runbook"],
    ["Committed steps", ({ committed_steps }) => count(committed_steps), "number"],
    ["Took", took, "number"],
    ["Started", ({ started_at }) => when(started_at), "number"],
  ]);
  const section = card(title, rows);
  section.dataset.key = "rest";
  return section;
}

/** @param {Summary} workflow */
function runbookOf({ runbook, runbook_version }) {
  return [runbook, runbook_version !== undefined && h("span", "version", ` v${runbook_version}`)];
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
