// Judges the pools, from the documents alone.
import { canon, ended } from "../util.mjs";
import { UNSENT, WRITES } from "./scene.mjs";

const VARIABLES = ["WORKFLOW", "STEP", "SPECULATIVE", "IDEMPOTENCY_KEY"].map((name) => `FORKLINE_${name}`);

/** `isExcused` says whether a person's wrong word may have repeated an op. */
export function judgeSites(world, play, isExcused) {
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
    if (id.endsWith("-late")) rule("a deleted pool's worker gets no call of its successor either", !calls.length, tell);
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
