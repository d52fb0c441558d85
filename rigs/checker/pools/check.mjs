<<<<<<< HEAD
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
||||||| 60528240 (Set the unreleased features and speed work aside)
=======
// Judges the pools, from the documents alone.
import { canon, ended } from "../util.mjs";
import { UNSENT, WRITES } from "./scene.mjs";

const VARIABLES = ["WORKFLOW", "STEP", "SPECULATIVE", "IDEMPOTENCY_KEY"].map((name) => `FORKLINE_${name}`);

/** `isExcused` says whether a person's wrong word may have repeated an op. */
export function judgePools(world, play, isExcused) {
  const { rule, finals, callsOf, history } = world;
  for (const entry of play.log.filter(({ status }) => ![0, 429, 503].includes(status))) {
    const due = { "no pool": 400, taken: 409, "no route": 401, define: 200 }[entry.label];
    if (due) rule("a pool is made once, and its token opens no route", entry.status === due, () => canon(entry));
    if (entry.label === "no worker")
      rule(
        "a call waits unsent while its pool has no worker",
        entry.json.steps?.length === 0 &&
          (entry.json.next_step?.blocked_by === "no_worker" || !history.calm(play.began, entry.answered)),
        () => canon(entry),
      );
  }
  for (const id of new Set(play.log.filter(({ label }) => label === "submit").map(({ wf }) => wf))) {
    const [state, calls] = [finals.get(`ops/${id}`), callsOf.get(id) ?? []];
    const tell = () => canon({ id, steps: state?.steps, calls, harms: play.facts.harms });
    if (id.endsWith("-late")) rule("a deleted pool's worker gets no call", !calls.length, tell);
    else if (id.endsWith("-unsent")) unsent(world, { state, calls, tell });
    else visit(world, play, { state, calls, tell }, isExcused);
  }
}

function unsent({ rule }, { state, calls, tell }) {
  if (ended(state?.status))
    rule(
      "only the machine's owner says what a pool may call",
      !calls.length && UNSENT.every((_, nth) => state.steps[nth]?.status === "failed"),
      tell,
    );
}

function visit({ rule }, play, { state, calls, tell }, isExcused) {
  for (const call of calls) {
    const site = { own: "the-cluster", west: `${play.id}-west` }[call.step] ?? `${play.id}-east`;
    rule("a pool's workers make its calls, and no others", call.site === site, () => canon(call));
    if (call.step === "east")
      rule(
        "no pool's value is a guess for another",
        calls.some(({ step, replied }) => step === "west" && replied <= call.arrived),
        tell,
      );
    if (call.step === "script")
      rule(
        "a command gets its call, and nothing else of Forkline's",
        call.key &&
          call.args.op === `${call.wf}/script` &&
          call.variables.split(",").every((name) => VARIABLES.includes(name)),
        () => canon(call),
      );
  }
  if (!ended(state?.status)) return;
  for (const step of WRITES) {
    const [op, sent] = [`${state.id}/${step}`, calls.filter((call) => call.step === step)];
    const words = play.log.filter((one) => one.op === op && one.body.outcome === "not_applied" && one.status !== 409);
    const shown = state.steps.find(({ id }) => id === step)?.output?.n;
    rule(
      "a pool's write is shown as it went, and never resent unasked",
      sent.length <= 1 + words.length && (isExcused(op) || shown === sent.find(({ effect }) => effect)?.n),
      tell,
    );
  }
}
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
