// What has become of each write of an open group, for whoever must decide about one of them.

import { h } from "./dom.js";
import { clip } from "./format.js";
import { callout } from "./widgets.js";
import { nameOf } from "./workflow-actions.js";

const MAX_NAMED = 20;
const FATES = {
  completed: "took effect",
  failed: "failed",
  in_doubt: "is in doubt",
  unsettled: "is not settled: it is on its way, or still waits to be sent",
};

const WAITS = {
  hold: "is held, and goes out once an admin releases the hold",
  shared_key: "is waiting for its shared key",
  worker: "has no worker that may call its tool",
  retry: "is to be tried again",
};

/** @param {Member} member */
function fateOf({ status, waits_for, reason, error = reason }) {
  return `${waits_for ? WAITS[waits_for] : FATES[status]}${error ? `: ${clip(error, 200)}` : "."}`;
}

/** @param {Workflow} workflow */
export function openGroup({ members = [], cancelled }) {
  const isOpen = members.some(
    ({ status, carried_on }) => status === "unsettled" || (status === "in_doubt" && !carried_on),
  );
  if (!isOpen) return null;
  const named = members.length > MAX_NAMED ? members.filter(({ status }) => status !== "completed") : members;
  const fails = members.some(({ status, carried_on }) => status === "failed" && !carried_on);
  return callout(
    fails ? "bad" : "plain",
    "Writes side by side",
    named.map((member) => h("p", {}, `${nameOf(member)} ${fateOf(member)}`)),
    named.length < members.length && h("p", {}, `${members.length - named.length} more took effect.`),
    cancelled
      ? h("p", {}, "Once the open writes are settled, the workflow ends as cancelled.")
      : fails && h("p", {}, "Once the others are settled, the workflow fails, unless the step has on_error: continue."),
  );
}

/** Only a workflow that ended while it was set aside has any. @param {Workflow} workflow */
export function lastWrites({ members }) {
  return (
    members &&
    callout(
      "warn",
      "Writes that no step shows",
      members.slice(0, MAX_NAMED).map((member) => h("p", {}, `${nameOf(member)} ${fateOf(member)}`)),
      members.length > MAX_NAMED && h("p", {}, `forkline get lists ${members.length - MAX_NAMED} more.`),
    )
  );
}
