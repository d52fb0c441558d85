// What a workflow is waiting for, and what to do about it.

import { get, path } from "./api.js";
import { h, update } from "./dom.js";
import { clip, dateAndClock } from "./format.js";
import { lastWrites, openGroup } from "./members.js";
import { payload } from "./payload.js";
import { sectionLink, workflowLink } from "./place.js";
import { may } from "./session.js";
import { statusBadge } from "./status.js";
import { callout, factList, link, note, when } from "./widgets.js";
import {
  decisionButtons,
  isCarried,
  nameOf,
  resolveButtons,
  resumeButton,
  UNLESS_IT_CARRIES_ON,
  writeOf,
} from "./workflow-actions.js";

/** @param {Visit} visit @param {Workflow} workflow @returns {Child} */
export function situation(visit, workflow) {
  return [
    undoing(workflow),
    workflow.ended_at ? lastWrites(workflow) : openGroup(workflow),
    standing(visit, workflow),
    (workflow.carried_doubts ?? []).map((each) => doubt(visit, workflow, each)),
    (workflow.undelivered_notices ?? []).map(undelivered),
  ];
}

/** @param {Workflow} workflow */
function undoing({ undoing }) {
  return (
    undoing &&
    callout(
      "warn",
      "It is undoing its writes, last first",
      undoing.error && h("blockquote", { tabIndex: 0 }, undoing.error),
    )
  );
}

/** @param {UndeliveredNotice} notice */
function undelivered({ tool, status, error }) {
  const fate = { sending: "is not delivered yet", in_doubt: "may have reached nobody", failed: "was not delivered" };
  return callout(
    status === "sending" ? "warn" : "bad",
    `Its notice ${tool ? `to “${tool}” ` : ""}${fate[status]}`,
    error && h("blockquote", { tabIndex: 0 }, error),
    status !== "sending" && p("Tell whoever it was meant for."),
  );
}

/** @param {Visit} visit @param {Workflow} workflow @returns {Child} */
function standing(visit, workflow) {
  const { status, waiting, in_doubt, retrying, cancelled, next_step: next } = workflow;
  if (in_doubt) return doubts(visit, workflow, workflow.doubts ?? [in_doubt]);
  if (waiting) return wait(visit, workflow, waiting);
  if (status === "failed") return failure(visit, workflow);
  if (workflow.skipped_for)
    return callout(
      "plain",
      "It was skipped",
      p(
        link(workflowLink(visit.namespace, workflow.skipped_for), workflow.skipped_for),
        ` held the lock “${workflow.lock}”.`,
      ),
    );
  if (workflow.would_write)
    return callout("plain", "The dry run stopped at its first write", p("Its reads were real, and no write was sent."));
  if (next?.blocked_by === "no_worker") {
    return callout(
      "bad",
      `Step “${next.id}” has no worker`,
      p(
        `No worker that may call its tool “${next.tool}” is connected. `,
        workflow.pool ? `Start one in the pool “${workflow.pool}”.` : "Start one, in the tool's pool if it has one.",
      ),
    );
  }
  if (cancelled && !(workflow.undoing && cancelled.undo)) {
    const rest =
      status === "cancelled"
        ? `Its committed writes stay in effect${workflow.undone?.length ? ", but for those that were undone" : ""}.`
        : "It ends once the write that was already released is settled.";
    return callout(
      "plain",
      `Cancelled by ${cancelled.by}${whereItStopped(workflow)}`,
      p(`${dateAndClock(cancelled.at)}. ${rest}`),
      workflow.error && h("blockquote", { tabIndex: 0 }, workflow.error),
    );
  }
  if (retrying?.checking_with) {
    return callout(
      "warn",
      `Looking for the write of step “${retrying.step}”`,
      h("blockquote", { tabIndex: 0 }, retrying.reason),
      p(`It is not sent again. If “${retrying.checking_with}” does not find it in time, it goes in doubt.`),
    );
  }
  if (retrying?.attempts === 0) {
    return callout("warn", "The workflow cannot go on", h("blockquote", { tabIndex: 0 }, retrying.reason));
  }
  if (retrying) {
    return callout(
      "warn",
      `Step “${retrying.step}” is being tried again`,
      h("blockquote", { tabIndex: 0 }, retrying.reason),
      p(
        `Attempt ${retrying.attempts} failed. Mend the tool or its definition, or the step fails${next?.idempotency_key ? " or goes in doubt" : ""} when its retries end.`,
      ),
    );
  }
  if (next?.blocked_by === "shared_key") {
    return callout(
      "busy",
      `Step “${next.id}” is waiting for its shared key`,
      p("If another workflow holds the key, this one goes on once that one's write is settled."),
    );
  }
  const tools = link(sectionLink(visit.namespace, "tools"), "tools' queues");
  return (
    status === "running" &&
    callout(
      "busy",
      next ? `Step “${next.id}” is waiting for the tool “${next.tool}”` : "The workflow is running",
      p("If it seems stuck, look at the ", tools, "."),
    )
  );
}

/**
 * Each box has a key, so that a button never comes to stand for another write while it has the focus.
 * @param {Visit} visit @param {Workflow} workflow @param {Doubt[]} all
 */
function doubts(visit, workflow, all) {
  return [
    all.length > 1 && p(h("strong", {}, `${all.length} writes are in doubt.`), " Each needs its own answer."),
    all.map((each) => h("div", { "data-key": nameOf(each) }, doubt(visit, workflow, each))),
  ];
}

/** It is asked for once, and left out if that fails. @param {Visit} visit @param {string} key */
function holder({ namespace, signal }, key) {
  const line = p();
  get(`${path(namespace, "locks")}?${new URLSearchParams({ key })}`, signal).then(
    ({ holder, waiting }) =>
      update(
        line,
        holder && [
          "When this page last looked, ",
          link(workflowLink(namespace, holder), holder),
          ` held it, with ${waiting} waiting.`,
        ],
      ),
    () => {},
  );
  return line;
}

/** @param {Workflow} workflow */
function whereItStopped({ stopped_at_step: step }) {
  return step ? ` at step “${step}”` : "";
}

/** What has left before a held write. @param {NextStep} [next] */
function sentSoFar(next) {
  return [
    Boolean(next?.items_done) &&
      `${next?.items_done} of the step's ${next?.items} items have already been sent or have failed. `,
    next?.sent_at && `An attempt at this write left on ${dateAndClock(next.sent_at)}, and may have taken effect. `,
  ];
}

/** What a person needs to find the write in its tool. @param {Partial<NextStep>} next */
function whereToLook({ tool, sent_at, idempotency_key, shared_key, items, items_done = 0 }) {
  return factList({
    Tool: tool,
    Item: Boolean(items) && `at index ${items_done}, of ${items} in all`,
    Sent: sent_at && dateAndClock(sent_at),
    "Idempotency-Key": idempotency_key,
    "Shared key": shared_key && clip(shared_key, 200),
  });
}

/** @param {Visit} visit @param {Workflow} workflow @param {Waiting} waiting */
function wait(visit, workflow, waiting) {
  const { step, until, deadline } = waiting;
  switch (waiting.for) {
    case "approval":
      return callout(
        "warn",
        `Step “${step}” needs approval`,
        h("blockquote", { tabIndex: 0 }, waiting.message),
        p(
          "No later step runs while it waits. ",
          deadline
            ? ["If nobody decides, the workflow fails at its deadline, ", when(deadline), "."]
            : until && ["If nobody decides, the step fails ", when(until), `. ${UNLESS_IT_CARRIES_ON}`],
        ),
        waiting.approvers && p(`Only a person in one of these groups may decide: ${waiting.approvers.join(", ")}.`),
        waiting.barred?.includes(visit.caller.name)
          ? p("You started or resumed this workflow, so somebody else must decide.")
          : actions(visit, "approve", decisionButtons(visit, workflow, waiting)),
      );
    case "hold":
      return callout(
        "warn",
        `The write of step “${step}” is held`,
        p(
          sentSoFar(workflow.next_step),
          `The next write to “${waiting.tool}” goes out once an admin releases the hold, at the top of this page. To drop what is left, cancel the workflow.`,
        ),
      );
    case "lock":
      return callout("busy", `It is waiting for the lock “${waiting.key}”`, holder(visit, waiting.key ?? ""));
    case "signal":
      return callout(
        "busy",
        `Step “${step}” is waiting for its signal`,
        p(
          "Another system sends it. To do so by hand, run ",
          h("code", {}, `forkline signal ${workflow.id} ${step} JSON -n ${visit.namespace}`),
          ". ",
          deadline
            ? ["If none comes, the workflow fails at its deadline, ", when(deadline), "."]
            : until && ["If none comes, the step fails ", when(until), `. ${UNLESS_IT_CARRIES_ON}`],
        ),
      );
    case "timer":
      return callout(
        "busy",
        `Step “${step}” is waiting for a timer`,
        deadline
          ? p("The workflow fails at its deadline, ", when(deadline), ", before the timer ends.")
          : until && p("It goes on by itself ", when(until), `, at ${dateAndClock(until)}.`),
      );
  }
}

/** @param {Visit} visit @param {Workflow} workflow @param {Doubt} doubt */
function doubt(visit, workflow, doubt) {
  const write = writeOf(workflow, doubt);
  const { step, attempt, reason, shared_from, sender_stopped } = doubt;
  if (doubt.restored) return restoredDoubt(visit, workflow, doubt);
  if (doubt.may_repeat) return possibleRepeat(visit, workflow, doubt);
  return callout(
    "bad",
    `Did the write of step ${nameOf(doubt)} take effect?`,
    h("blockquote", { tabIndex: 0 }, reason),
    whereToLook(write),
    doubt.args &&
      h(
        "div",
        "sent",
        p(write.tool && !workflow.ended_at ? `The tool “${write.tool}” was sent:` : "It was sent with:"),
        payload(doubt.args, `${step}-arguments`),
      ),
    !doubt.args &&
      !shared_from &&
      doubt !== workflow.doubts?.[0] &&
      workflow.doubts &&
      note("There is no room for its arguments here. They show once the writes above are decided."),
    p(
      `The outcome of ${write.items ? "this item's write" : `attempt ${attempt}`} is unknown, and Forkline will not risk a second effect. Look in the system that it writes to, then say what you found. `,
      !sender_stopped && "Its worker might still send it. ",
      shared_from && [
        "It was sent by ",
        link(workflowLink(visit.namespace, shared_from), shared_from),
        ", which shows the arguments. Your answer settles both. ",
      ],
      isCarried(workflow, doubt)
        ? "The workflow has carried on, but no other can write under its shared key until this is settled."
        : workflow.cancelled &&
            !workflow.ended_at &&
            `${workflow.cancelled.by} has cancelled the workflow, which ends once this is settled.`,
    ),
    actions(visit, "approve", resolveButtons(visit, workflow, doubt)),
  );
}

/** @param {Visit} visit @param {Workflow} workflow @param {Doubt} doubt */
function possibleRepeat(visit, workflow, doubt) {
  const { step, reason, args, shared_from } = doubt;
  return callout(
    "bad",
    `Has the write of step ${nameOf(doubt)} been made already?`,
    h("blockquote", { tabIndex: 0 }, reason),
    whereToLook(writeOf(workflow, doubt)),
    args && h("div", "sent", p("It would send:"), payload(args, `${step}-arguments`)),
    p(
      "This workflow has not sent it. Look in the system that it writes to for the same write, made within its key's window. ",
      shared_from && ["Your answer is about ", link(workflowLink(visit.namespace, shared_from), shared_from), "."],
    ),
    actions(visit, "approve", resolveButtons(visit, workflow, doubt)),
  );
}

/** @param {Visit} visit @param {Workflow} workflow @param {Doubt} doubt */
function restoredDoubt(visit, workflow, doubt) {
  const { step, args, shared_from } = doubt;
  return callout(
    "bad",
    step.startsWith("notice:")
      ? "Did the old cluster send its notice?"
      : `Did the old cluster make the write of step ${nameOf(doubt)}?`,
    workflow.error && h("blockquote", { tabIndex: 0 }, workflow.error),
    whereToLook(writeOf(workflow, doubt)),
    args && h("div", "sent", p("This cluster would send:"), payload(args, `${step}-arguments`)),
    p(
      "This cluster was restored from a backup. The old one may have made this write since, perhaps with other arguments. Look in the system that it writes to, then say what you found. ",
      shared_from && ["It belongs to ", link(workflowLink(visit.namespace, shared_from), shared_from), ". "],
      !workflow.ended_at && "If the old cluster has dealt with the whole workflow, cancel it.",
    ),
    actions(visit, "approve", resolveButtons(visit, workflow, doubt)),
    note("To decide for many at once: forkline resolve --all -A --restored, or forkline cancel --all -A --restored."),
  );
}

/** @param {Visit} visit @param {Workflow} workflow */
function failure(visit, workflow) {
  const all = (workflow.steps ?? []).filter((step) => step.status === "failed" && !step.carried_on);
  const failed = all.at(0);
  // Of the steps that fail with no call, only a refused approval has an output.
  const comment = failed?.output && !failed.args && JSON.parse(failed.output)?.comment;
  const names = all.map(({ id }) => `“${id}”`).join(", ");
  return callout(
    workflow.successor ? "plain" : "bad",
    failed ? `${all.length > 1 ? "Steps" : "Step"} ${names} failed` : `The workflow failed${whereItStopped(workflow)}`,
    h("blockquote", { tabIndex: 0 }, workflow.error),
    comment && h("blockquote", { tabIndex: 0 }, comment),
    workflow.successor
      ? resumed(workflow.successor)
      : workflow.undone?.length
        ? p("It had writes to undo, so it cannot be resumed. Start a new workflow.")
        : [
            p(
              failed?.args
                ? `${workflow.successor === null ? "Once the cause is fixed, resume it." : "It can be resumed once."} The steps before the failure are not run again, and it keeps this version of the runbook.`
                : "A resume keeps this version of the runbook and the committed outputs. It helps if time ran out or an approval was refused. If the runbook ended it, or an expression failed, it would fail again: start a new workflow.",
            ),
            actions(visit, "run", [resumeButton(visit, workflow)]),
          ],
  );
}

/** @param {Workflow} successor */
function resumed(successor) {
  const { namespace, id, started_by, started_at } = successor;
  return p(
    "It has been resumed as ",
    link(workflowLink(namespace, id), id),
    ` by ${started_by}, `,
    when(started_at),
    ". ",
    statusBadge(successor),
  );
}

/** @param {Visit} visit @param {Role} role @param {HTMLButtonElement[]} buttons */
function actions({ caller }, role, buttons) {
  const allowed = may(caller, role);
  for (const button of buttons) button.disabled = !allowed;
  return h("div", "actions", buttons, !allowed && note(`This needs the role ${role}, and you have ${caller.role}.`));
}

/** @param {Child[]} text */
function p(...text) {
  return h("p", {}, text);
}
