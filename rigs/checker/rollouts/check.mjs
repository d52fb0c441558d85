// Judges the rollouts, from the documents alone.
import { canon, ended, same, seconds } from "../util.mjs";
import { pushesOf } from "./scene.mjs";

const isUndo = ({ step }) => step.startsWith("undo:");
const isNotice = ({ step }) => step.startsWith("notice:");

/** `isExcused` says whether a person's wrong word may have repeated an op. */
export function judgeRollouts(world, play, isExcused) {
  const runs = (play.facts.ids ?? []).flatMap((id) => runOf(world, id) ?? []);
  for (const run of runs) {
    lock(world, run, runs);
    endNotice(world, run);
    if (run.state.skipped_for || run.calls.some(({ args }) => isExcused(args.op))) continue;
    for (const judge of [blocks, checks, signals, undos]) judge(world, run);
  }
  labels(world, play, runs);
}

/** Another rule judges one that has not ended. */
function runOf({ finals, triesOf, callsOf }, id) {
  const state = finals.get(`ops/${id}`);
  if (!ended(state?.status)) return undefined;
  const [tries, calls] = [triesOf.get(`ops/${id}`), callsOf.get(id) ?? []];
  const [shown, own] = [tries.filter(({ json }) => json?.steps), calls.filter((call) => !isNotice(call))];
  return {
    state,
    tries,
    calls,
    submittedAt: Math.min(...tries.map(({ asked }) => asked)),
    placedAt: shown.find(({ label }) => label === "submit")?.answered,
    endShownAt: shown.find(({ json }) => ended(json.status)).answered,
    firstCallAt: own[0]?.arrived,
    // A read may arrive after its workflow's end, but no effect may.
    liveAt: Math.max(
      ...shown.filter(({ json }) => !ended(json.status)).map(({ asked }) => asked),
      ...own.filter(({ effect }) => effect).map(({ arrived }) => arrived),
    ),
    tell: () => canon({ state, calls: calls.map(({ step, status, arrived }) => [step, status, seconds(arrived)]) }),
  };
}

function lock({ rule, history }, run, rivals) {
  const { state } = run;
  if (state.skipped_for) {
    const holder = rivals.find((other) => other.state.id === state.skipped_for);
    rule(
      "a workflow is skipped only for a live holder",
      state.runbook === "rollout-skip" &&
        state.status === "completed" &&
        !state.steps.length &&
        run.firstCallAt === undefined &&
        !holder?.state.skipped_for &&
        holder?.endShownAt > run.submittedAt,
      run.tell,
    );
  }
  if (run.firstCallAt === undefined) return;
  for (const other of rivals.filter((one) => one !== run)) {
    const cameFirst =
      other.placedAt < run.submittedAt || (state.steps.length > 0 && other.firstCallAt < run.firstCallAt);
    if (cameFirst)
      rule(
        "a lock has one holder, in the order of asking",
        other.liveAt - history.lag(other.liveAt) <= run.firstCallAt,
        () => `${run.tell()} began while this was live: ${other.tell()}`,
      );
  }
}

function endNotice({ rule, history }, run) {
  const sent = run.calls.filter(isNotice);
  rule(
    "on_end tells each end, and only the end",
    sent.every(({ args, arrived }) => args.status === run.state.status && arrived >= run.liveAt) &&
      (sent.length > 0 || (run.state.undelivered_notices && !history.calm(run.submittedAt, run.endShownAt + 10_000))),
    run.tell,
  );
}

function blocks({ rule }, { state, calls, tell }) {
  const ids = ["owner.look", ...pushesOf(state.input.rounds), "built", "last"];
  const shown = state.steps.map(({ id }) => id);
  const follows = ({ step, args }) => {
    const before = state.steps[ids.indexOf(step) - 1]?.output;
    return before && args.of === (before.by ?? before.n);
  };
  rule(
    "a block runs as its steps written out",
    same(shown, state.status === "completed" ? ids : ids.slice(0, shown.length)) &&
      calls.filter((call) => call.key && !isUndo(call) && !isNotice(call)).every(follows),
    tell,
  );
}

function checks({ rule, history }, { state, calls, tries, tell }) {
  const name = "a check settles a write only by finding it";
  const undone = (state.undone ?? []).map((entry) => ({ ...entry, id: `undo:${entry.id}` }));
  for (const { id, output } of [...state.steps, ...undone].filter((entry) => entry.settled_by))
    rule(
      name,
      calls.some((call) => call.step === id && call.effect && same(call.output, output)),
      tell,
    );
  for (const lost of calls.filter(({ version, effect, status }) => version === "sought" && effect && !status)) {
    const doubted = tries.some(({ json, asked }) => json?.in_doubt?.step === lost.step && asked > lost.arrived);
    if (history.calm(lost.arrived, lost.arrived + 5000)) rule(name, !doubted, tell);
  }
}

function signals({ rule }, { state, tries, tell }) {
  const entry = state.steps.find(({ id }) => id === "built");
  const answered = tries.filter(({ label, status }) => label === "signal" && [200, 409].includes(status));
  rule(
    "the first signal is the step's output",
    answered.filter(({ status }) => status === 200).length <= 1 &&
      answered.every(({ status, body }) => !entry || (status === 200) === same(body, entry.output)),
    tell,
  );
}

function undos({ rule, finals }, { state, calls, tries, tell }) {
  const effects = calls.filter((call) => call.effect && !isNotice(call));
  const [due, made] = [effects.filter((call) => !isUndo(call)).reverse(), effects.filter(isUndo)];
  const wanted = state.status === "failed" || tries.some(({ body, status }) => body?.undo && status === 200);
  // A plain cancel stops the undoing that a failure began. One undo may have been released by then.
  const stopped = state.status === "cancelled" && state.steps.at(-1)?.status === "failed";
  const cancel = tries.find(({ json }) => json?.cancelled);
  const afterCancel = made.filter(({ arrived }) => arrived > cancel?.answered);
  const undone = state.undone ?? [];
  const refused = undone.at(-1)?.status === "failed";
  rule(
    "writes are undone last first, and only when that is due",
    wanted || stopped
      ? made.every(({ args }, nth) => args.of === due[nth]?.n) &&
          (wanted ? refused || made.length === due.length : afterCancel.length <= 1)
      : !calls.some(isUndo),
    tell,
  );
  if (!made.length && !undone.length) return;
  rule(
    "undone shows what was undone, and bars a resume",
    undone.every(({ id }, nth) => id === due[nth]?.step) &&
      same(
        undone.slice(0, refused ? -1 : undefined).map(({ output }) => output),
        made.map(({ output }) => output),
      ) &&
      !finals.has(`ops/${state.id}:r1`),
    tell,
  );
}

function labels({ rule, record, history }, play, runs) {
  const name = "a workflow has its labels, and is listed by them";
  for (const { state, tell } of runs)
    rule(name, same(state.labels, { site: play.id }) && state.runbook_version === 1, tell);
  const list = play.log.find(({ label, status }) => label === "by label" && status === 200);
  if (list && !record.options.history && history.calm(list.asked, list.answered))
    rule(name, same(list.json.workflows.map(({ id }) => id).sort(), play.facts.ids), () => canon(list));
}
