// Why a listed workflow that runs does not get on. Only its leader knows, so each is asked for by itself.

import { get, path } from "./api.js";
import { clip } from "./format.js";

/** Most workflows end sooner, and need no question. */
const PATIENCE_MS = 3_000;
/** A browser has only six connections to a host, and the list needs one. */
const ASKED_AT_ONCE = 3;
const ASKED_A_ROUND = 12;

/**
 * Gives a function that adds what is known to each row, and asks in the background about those that it has not asked
 * about for longest.
 * @param {Visit} visit
 * @returns {(rows: ListedWorkflow[]) => ListedWorkflow[]}
 */
export function snagFinder({ namespace, signal }) {
  /** @type {Map<string, {steps: number, since: number, askedAt: number, snag?: Snag}>} */
  let known = new Map();
  let asking = false;

  async function askSome() {
    asking = true;
    const due = [...known]
      .filter(([, { since }]) => performance.now() - since >= PATIENCE_MS)
      .sort(([, one], [, other]) => one.askedAt - other.askedAt)
      .slice(0, ASKED_A_ROUND);
    const askInTurn = async () => {
      for (let next = due.shift(); next; next = due.shift()) {
        const [id, entry] = next;
        entry.askedAt = performance.now();
        // The list says for itself when the cluster does not answer.
        entry.snag = await get(`${path(namespace, "workflows", id)}?from=${entry.steps}`, signal).then(
          snagOf,
          () => undefined,
        );
      }
    };
    await Promise.all(Array.from({ length: ASKED_AT_ONCE }, askInTurn));
    asking = false;
  }

  return (rows) => {
    const before = known;
    known = new Map();
    for (const { id, status, committed_steps: steps } of rows) {
      if (status !== "running") continue;
      const entry = before.get(id);
      known.set(id, entry?.steps === steps ? entry : { steps, since: performance.now(), askedAt: 0 });
    }
    if (!asking) askSome();
    return rows.map((row) => ({ ...row, snag: known.get(row.id)?.snag }));
  };
}

/** @param {Workflow} workflow @returns {Snag | undefined} */
function snagOf({ next_step, retrying }) {
  if (next_step?.blocked_by === "no_worker") return { tone: "bad", title: "No worker" };
  return (
    retrying && {
      tone: "warn",
      title: retrying.checking_with ? "Looking for a write" : retrying.attempts ? "Being tried again" : "Cannot go on",
      reason: clip(retrying.reason, 80),
    }
  );
}
