// One workflow, followed live. The API sends committed steps only, so no guess can reach this page.

import { events, findWorkflow, get, path } from "./api.js";
import { h, update } from "./dom.js";
import { dateAndClock } from "./format.js";
import { labelChips } from "./labels.js";
import { keepCurrent, refreshNow } from "./live.js";
import { payload } from "./payload.js";
import { lastList, runbookLink, startLink, workflowLink } from "./place.js";
import { situation } from "./situation.js";
import { statusBadge } from "./status.js";
import { stepEntry } from "./step.js";
import { timelineCard } from "./timeline.js";
import { card, factList, heading, link, startButton } from "./widgets.js";
import { cancelButton } from "./workflow-actions.js";

/** About two minutes, in which the first attempt at its notice ends. */
const LOOKS_AFTER_A_FAILURE = 60;

/** @param {Visit} visit @param {string} id */
export function workflowPage(visit, id) {
  const url = path(visit.namespace, "workflows", id);
  const top = h("div", "stack", heading(id));
  const advice = h("div", { className: "notice", "aria-live": "polite" });
  const timeline = h("div", "notice");
  const steps = h("ol", "steps");
  const undos = h("ol", "steps");
  const undone = h("div", { hidden: true }, card("Undos", undos));
  const values = h("div", "stack");
  const body = h(
    "div",
    { className: "columns", hidden: true },
    h("div", "stack", card("Committed steps", steps), undone),
    values,
  );
  /** How many steps the timeline was drawn for. */
  let timed = -1;
  /** How often in a row it has looked at an ended workflow, and found nothing open. */
  let quietLooks = 0;
  /** @type {Workflow | undefined} */
  let state;
  /** The committed steps, each with the number of late resolutions that its entry shows. @type {{step: Step, late: number}[]} */
  const drawn = [];

  /** The pool of each tool that has had no worker. @type {Map<string | undefined, string | undefined>} */
  const pools = new Map();

  /** @type {Workflow["successor"]} */
  let successor;
  const advise = () =>
    update(advice, state && situation(visit, { ...state, successor, pool: pools.get(state.next_step?.tool) }));

  /** @param {Workflow} workflow */
  function show(workflow) {
    const again =
      workflow.ended_at &&
      startButton(visit, "Start another…", startLink(visit.namespace, workflow.runbook, { like: id }), "");
    update(
      top,
      heading(id, statusBadge(workflow), cancelButton(visit, workflow, showCancel), again),
      facts(workflow),
      labelChips(visit.namespace, workflow.labels),
    );
    if (!state) begin(workflow);
    if (!state?.ended_at) showResult(workflow);
    state = workflow;
    drawSteps();
    undos.append(
      ...(workflow.undone ?? []).slice(undos.childElementCount).map((undo) => stepEntry(visit.namespace, undo)),
    );
    undone.hidden = undos.childElementCount === 0;
  }

  /** @param {Workflow} workflow */
  function showResult({ output, would_write }) {
    if (output && output !== "null") values.prepend(card("Output", payload(output, `${id}-output`)));
    if (would_write) values.prepend(card("It would write", payload(would_write, `${id}-write`)));
  }

  function drawSteps() {
    drawn.forEach((entry, index) => {
      const late = (state?.resolved_later ?? []).filter(({ step }) => step === entry.step.id);
      if (late.length === entry.late) return;
      entry.late = late.length;
      steps.children[index]?.replaceWith(stepEntry(visit.namespace, entry.step, late));
    });
  }

  /** A cancel that must wait for a write changes no status, so the stream is slow to tell. @param {Workflow} answer */
  function showCancel(answer) {
    if (answer.ended_at || state?.ended_at) return;
    show(answer);
    advise();
  }

  /** @param {Workflow} workflow */
  function begin(workflow) {
    body.hidden = false;
    values.append(card("Input", payload(workflow.input, `${id}-input`)));
  }

  /** The stream is over, but a doubt or a notice can outlast its workflow. @param {AbortSignal} signal */
  async function followTheRest(signal) {
    if (state?.status === "failed") successor ??= await findResume(state, signal);
    show(await get(`${url}?from=${drawn.length}`, signal).then((rest) => ({ ...rest, steps: state?.steps })));
    advise();
    quietLooks = isSettled(state) ? quietLooks + 1 : 0;
    return quietLooks >= (state?.status === "failed" ? LOOKS_AFTER_A_FAILURE : 2) ? "ended" : undefined;
  }

  const notice = keepCurrent(visit.signal, async (signal, reached) => {
    if (state?.ended_at) return followTheRest(signal);
    for await (const { name, data } of events(`${url}/events?statuses=true`, steps.childElementCount, signal)) {
      reached();
      if (name === "step") {
        steps.append(stepEntry(visit.namespace, data));
        drawn.push({ step: data, late: 0 });
      } else show(data);
      advise();
      if (name !== "step") refreshNow();
    }
    return undefined;
  });

  keepCurrent(visit.signal, async (signal) => {
    const committed = steps.childElementCount;
    if (!state?.ended_at && committed === timed) return;
    /** @type {Timeline} */
    const times = await get(`${url}/timeline`, signal);
    update(timeline, timelineCard(times));
    timed = committed;
    return times.discarded ? "ended" : undefined;
  });

  keepCurrent(visit.signal, async (signal) => {
    if (state?.next_step?.blocked_by !== "no_worker") return state?.ended_at ? "ended" : undefined;
    const { tool } = state.next_step;
    pools.set(tool, JSON.parse((await get(path(visit.namespace, "tools", tool), signal)).document).pool);
    advise();
    return undefined;
  });

  keepCurrent(visit.signal, async (signal) => {
    if (state?.status !== "failed") return state?.ended_at ? "ended" : undefined;
    successor = await findResume(state, signal);
    advise();
    return successor?.ended_at ? "ended" : undefined;
  });

  return [h("nav", "crumbs", link(lastList(visit.namespace), "← Workflows")), top, notice, advice, timeline, body];
}

/** @param {Workflow} failed @param {AbortSignal} signal @returns {Promise<Workflow["successor"]>} */
async function findResume({ namespace, id, resume_id }, signal) {
  if (!resume_id) return undefined;
  const found = await findWorkflow(namespace, resume_id, signal);
  if (!found) return null;
  return found.resumed_from === id ? found : undefined;
}

/** @param {Workflow} [workflow] */
function isSettled(workflow) {
  return !workflow?.in_doubt && !workflow?.undelivered_notices?.some(({ status }) => status === "sending");
}

/** @param {Workflow} workflow */
function facts({
  namespace,
  runbook,
  runbook_version: version,
  mode,
  priority,
  dry_run,
  started_at,
  started_by,
  resumed_from,
  trace_id,
}) {
  return factList({
    Runbook: link(runbookLink(namespace, runbook, version), version ? `${runbook}, version ${version}` : runbook),
    Mode: dry_run ? `${mode}, dry run` : mode,
    Priority: priority,
    Started: `${dateAndClock(started_at)} by ${started_by}`,
    "Resumed from": resumed_from && link(workflowLink(namespace, resumed_from), resumed_from),
    Trace: trace_id,
  });
}
