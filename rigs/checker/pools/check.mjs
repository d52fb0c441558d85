// Judges the pools and their commands.
import { canon, ended } from "../util.mjs";
import { AWKWARD, RUNBOOKS, tools } from "./workload.mjs";

const [ENDS, NARROW] = [
  "a command's end means what the manual says",
  "a pool's worker does only what its config allows",
];

/** For a runbook, the rule that it is there for, and whether that held. A fault may put any write in doubt. */
const CASES = {
  works: [
    "a command gets its arguments as they are, and no more",
    ({ step, runs }) =>
      step.resolved || (runs.length > 0 && step.output?.args.text === AWKWARD && step.output.inherited === ""),
  ],
  refuses: [ENDS, ({ step }) => step.resolved || (step.status === "failed" && step.error.includes("no such service"))],
  crashes: [ENDS, ({ step }) => step.resolved],
  stumbles: [ENDS, ({ step, runs }) => step.status === "completed" && runs.length > 1],
  hangs: ["a stopped sender has left no process", ({ step, outlived }) => step.resolved && !outlived],
  allowed: [NARROW, ({ step, calls }) => calls.some(({ n }) => n === step.output?.n)],
  disguised: [NARROW, failedUnsent],
  unknown: [NARROW, failedUnsent],
  unlisted: [NARROW, failedUnsent],
  listless: [NARROW, failedUnsent],
  deserted: [
    "a call waits for its own pool, and then fails unsent",
    (seen) => failedUnsent(seen) && seen.step.error.includes("no worker") && seen.took >= 1600,
  ],
  dismissed: ["a deleted pool's worker gets no call", failedUnsent],
  crosses: [
    "no guess goes from one pool to another",
    ({ runs }) => !runs.some(({ pool, guess }) => pool === "west" && guess),
  ],
};

function failedUnsent({ step, runs, calls }) {
  return (step.status === "failed" || step.resolved) && !runs.length && !calls.length;
}

export const JUDGES = {
  pooled({ rule, record, finals, callsOf, history }, { id, began, log, facts }) {
    for (const { status } of log.filter(({ label }) => label === "as a pool"))
      rule("a pool's token cannot use the API", [0, 401, 403, 429, 503].includes(status), () => `${id} got ${status}`);
    const [final, { runs = [] }] = [finals.get(`site/${id}`), facts];
    if (!ended(final?.status)) return;
    const over = log.find(({ json }) => ended(json?.status))?.answered ?? Infinity;
    const seen = { ...facts, runs, step: final.steps[0], calls: callsOf.get(id) ?? [], took: over - began };
    const where = () => `${id} of ${final.runbook}: ${canon(seen)}`;
    const [name, holds] = CASES[final.runbook];
    rule(name, holds(seen), where);

    const toolOf = (step) => tools(0)[RUNBOOKS[final.runbook].steps.find((one) => one.id === step).tool];
    for (const { pool, step } of runs)
      rule("a pool's worker gets only its own calls", pool === toolOf(step).pool, where);
    if (toolOf(seen.step.id).effect === "write") rule("a write takes effect at most once", runs.length <= 1, where);
    const met = record.episodes.filter((one) => one.began <= over && began <= one.settled + 15_000);
    const mild = ({ minor, workers, name: kind }) => (minor && !workers) || kind.startsWith("no fault");
    if (final.runbook === "works" && (history.calm(began, over) || met.every(mild)))
      rule("one coordinator's failure puts no pool's write in doubt", !log.some(({ json }) => json?.in_doubt), where);
  },
};
