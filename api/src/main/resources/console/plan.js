// A workflow's steps, as its runbook defines them.

import { get, path } from "./api.js";

/**
 * None unless the workflow surely runs the runbook's current version, since another's steps would mislead.
 * @param {Workflow} workflow @param {AbortSignal} signal @returns {Promise<PlannedStep[]>}
 */
export async function plannedSteps({ namespace, runbook, started_at, resumed_from }, signal) {
  const { changed_at, document } = await get(path(namespace, "runbooks", runbook), signal);
  return !resumed_from && Date.parse(changed_at) < Date.parse(started_at) ? document.steps : [];
}
