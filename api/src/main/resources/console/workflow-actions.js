// What a person can do to one workflow.

import { get, path, send } from "./api.js";
import { ask } from "./dialog.js";
import { h } from "./dom.js";
import { outputForm } from "./output-form.js";
import { workflowLink } from "./place.js";
import { button, field, needing } from "./widgets.js";

export const UNLESS_IT_CARRIES_ON =
  "That ends the workflow, unless the step has on_error: continue. Then its later steps run, and may write.";

/** @param {Visit} visit @param {Workflow} workflow @param {string} action @param {object | string} [body] @returns {Promise<Workflow>} */
function post({ namespace }, { id }, action, body) {
  return send("POST", path(namespace, "workflows", id, action), body);
}

/** @param {Visit} visit @param {Workflow} workflow @param {Waiting} waiting */
export function decisionButtons(visit, workflow, { step, message }) {
  /** @param {string} verb @param {string} consequence */
  const decide = (verb, consequence) => {
    const comment = h("input", { maxLength: 4096, autofocus: true });
    ask({
      title: `${verb} step “${step}”?`,
      body: [h("blockquote", {}, message), h("p", {}, consequence), field("Comment (optional)", comment)],
      verb,
      danger: verb === "Refuse",
      act: () => post(visit, workflow, verb.toLowerCase(), { step, comment: comment.value || undefined }),
    });
  };
  return [
    button(
      "Approve…",
      () => decide("Approve", `The workflow goes on, with ${visit.caller.name} on record.`),
      "primary",
    ),
    button("Refuse…", () =>
      decide("Refuse", `The step fails, with ${visit.caller.name} on record. ${UNLESS_IT_CARRIES_ON}`),
    ),
  ];
}

/** @param {Doubt | Member} write */
export function nameOf({ step, index }) {
  return index === undefined ? `“${step}”` : `“${step}” at index ${index}`;
}

/** Whether the workflow lives, and has gone on past it. @param {Workflow} workflow @param {Doubt} doubt */
export function isCarried({ carried_doubts = [] }, doubt) {
  return carried_doubts.includes(doubt);
}

/** The doubts of a group tell of their own writes. @param {Workflow} workflow @param {Doubt} doubt @returns {Partial<NextStep>} */
export function writeOf(workflow, doubt) {
  return doubt.tool ? doubt : (workflow.next_step ?? doubt);
}

/** @param {Visit} visit @param {Workflow} workflow @param {Doubt} doubt */
export function resolveButtons(visit, workflow, doubt) {
  const { step, index, attempt, sender_stopped, restored, halted, shared_from } = doubt;
  const name = nameOf(doubt);
  const carried = isCarried(workflow, doubt);

  function applied() {
    const write = writeOf(workflow, doubt);
    const output = outputForm(write.needed_output ?? [], write.needed_by_sharers ?? []);
    const whose =
      write.items || index !== undefined
        ? `the reply to this one item, not as the step's whole list`
        : "the step's output";
    ask({
      title: `Record the write of ${name} as applied?`,
      body: [
        h(
          "p",
          {},
          workflow.ended_at || carried
            ? `It is not sent again. This workflow has ${carried ? "carried on" : "ended"}, so only others that share its key read this output.`
            : workflow.undoing
              ? "It is not sent again, and nothing reads its output."
              : `It is not sent again. Later steps read this as ${whose}${write.shared_key || shared_from ? ", in every workflow that shares its key." : "."}`,
        ),
        output.body,
      ],
      verb: "Record as applied",
      act: async () => {
        const known = JSON.stringify({ step, index, attempt, outcome: "applied", force: output.isForced() });
        await post(visit, workflow, "resolve", `${known.slice(0, -1)},"output":${output.read()}}`);
      },
    });
  }

  function notApplied() {
    const force = h("input", { type: "checkbox" });
    const newKey = h("input", { type: "checkbox" });
    const rest = h("input", { type: "checkbox" });
    const hasRest =
      restored && !carried && !shared_from && !workflow.ended_at && (!workflow.cancelled || workflow.cancelled.undo);
    const verb = halted ? "Record as not applied" : "Send again";
    ask({
      title: halted ? `Record the write of ${name} as not applied?` : `Send the write of ${name} again?`,
      body: [
        h(
          "p",
          {},
          halted ? whyUnsent(workflow, carried) : `If attempt ${attempt} did take effect, it will have happened twice.`,
        ),
        !sender_stopped &&
          h("label", "choice", force, "Go ahead even if its worker might still send the first attempt"),
        sender_stopped &&
          !halted &&
          h("label", "choice", newKey, "Use a new Idempotency-Key, since the tool repeats a stored error"),
        hasRest && h("label", "choice", rest, "The old cluster got no further: send the later writes without asking"),
      ],
      verb,
      danger: true,
      act: async () => {
        // Once its last doubt is settled, a group with a call still open shows no sign of its deadline.
        const before = await get(path(visit.namespace, "workflows", workflow.id), visit.signal);
        const after = await post(visit, workflow, "resolve", {
          step,
          index,
          attempt,
          outcome: "not_applied",
          force: force.checked,
          new_key: newKey.checked || undefined,
          send_rest: rest.checked || undefined,
        });
        const undoing = Boolean(workflow.undoing);
        const stop =
          !halted && !shared_from && !workflow.ended_at && (whyStopped(after, undoing) || whyStopped(before, undoing));
        if (stop) throw new Error(`It is recorded as not applied, but not sent again: ${stop}.`);
      },
    });
  }

  return [button("It took effect…", applied), button("It did not…", notApplied)];
}

/** Why it sends nothing more, if that is so. @param {Workflow} workflow @param {boolean} undoing whether the write is an undo */
function whyStopped({ cancelled, status, error, in_doubt }, undoing) {
  if (undoing && (!cancelled || cancelled.undo)) return false;
  if (cancelled) return `${cancelled.by} has cancelled the workflow`;
  return status === "failed" ? error : in_doubt?.halted && "the workflow's deadline has passed";
}

/** @param {Workflow} workflow one whose write in doubt is halted @param {boolean} carried */
function whyUnsent({ ended_at, cancelled }, carried) {
  const own =
    ended_at || carried
      ? `This workflow has ${carried ? "carried on" : "ended"}. To make the write, start a new one.`
      : cancelled
        ? "The workflow then ends as cancelled."
        : "The workflow's deadline has passed, so it then fails. A resume makes the write, unless others were undone.";
  return `That is only recorded, and this workflow sends nothing. ${own} If it has a shared key, the next workflow that wants that sends its own write.`;
}

/** @param {Visit} visit @param {Workflow} workflow */
export function resumeButton(visit, workflow) {
  const question = {
    title: `Resume ${workflow.id}?`,
    body: h(
      "p",
      {},
      "A new workflow starts at the failed step. If this one was resumed before, you are taken there instead.",
    ),
    verb: "Resume",
    act: async () => location.assign(workflowLink(visit.namespace, (await post(visit, workflow, "resume")).id)),
  };
  return button("Resume…", () => ask(question), "primary");
}

/** @param {Visit} visit @param {Workflow} workflow @param {(answer: Workflow) => void} onCancelled */
export function cancelButton(visit, workflow, onCancelled) {
  if (workflow.ended_at || (workflow.cancelled && !workflow.cancelled.undo)) return null;
  const undo = h("input", { type: "checkbox" });
  const question = {
    title: `Cancel ${workflow.id}?`,
    body: [
      h("p", {}, "No further write is released. One that is already on its way is not called back. A cancel is final."),
      workflow.undone
        ? h("p", {}, "It stops the undoing too, so the writes that are left stay in effect.")
        : h("label", "choice", undo, "Also undo its writes, as far as its runbook says how"),
    ],
    verb: "Cancel workflow",
    danger: true,
    act: () => post(visit, workflow, "cancel", { undo: undo.checked }).then(onCancelled),
  };
  return needing(
    visit.caller,
    "run",
    button("Cancel…", () => ask(question)),
  );
}
