// A workflow's status, in words and colour.

import { duration } from "./format.js";
import { badge } from "./widgets.js";

/** @type {Record<Status | StepStatus, [Tone, string]>} */
export const STATUSES = {
  running: ["busy", "Running"],
  waiting: ["busy", "Waiting"],
  in_doubt: ["bad", "In doubt"],
  completed: ["good", "Completed"],
  failed: ["bad", "Failed"],
  cancelled: ["plain", "Cancelled"],
  skipped: ["plain", "Skipped"],
};

/** @param {{status: Status | StepStatus, waiting?: Waiting, dry_run?: true, cancelled?: object}} subject */
export function statusBadge({ status, waiting, dry_run, cancelled }) {
  if (dry_run && status === "cancelled" && !cancelled) return badge("plain", "Dry run");
  if (dry_run && status === "completed") return badge("plain", "Dry run, no write");
  if (waiting?.for === "lock") return badge("busy", "Waits for a lock");
  if (waiting?.for === "approval") return badge("warn", "Needs approval");
  return waiting?.for === "hold" ? badge("warn", "Write held") : badge(...STATUSES[status]);
}

/** @param {Summary} workflow */
export function needsPerson({ in_doubt, waiting }) {
  return Boolean(in_doubt || (waiting && ["approval", "hold"].includes(waiting.for)));
}

/** @param {Summary} workflow */
export function took({ started_at, ended_at }) {
  return duration(ended_at ? Date.parse(ended_at) - Date.parse(started_at) : undefined);
}
