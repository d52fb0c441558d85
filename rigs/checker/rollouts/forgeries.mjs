// For each rule of the rollouts, a change to a record that must break it.
const log = (record) => record.ops.plays.flatMap((play) => play.log);
const states = (record) =>
  log(record)
    .map(({ json }) => json)
    .filter((json) => json?.steps && json.runbook?.startsWith("rollout-"));
const calls = (record) => record.ops.calls.filter(({ wf }) => wf?.startsWith("rollouts-"));
const effectAt = (record, step) => calls(record).find((call) => call.effect && call.step.startsWith(step));

export const FORGERIES = {
  "a lock has one holder, in the order of asking": (record) => {
    const waited = states(record).filter(({ waiting }) => waiting?.for === "lock");
    calls(record).find(({ wf, step }) => step === "owner.look" && waited.some(({ id }) => id === wf)).arrived = 0;
  },
  "a workflow is skipped only for a live holder": (record) => {
    for (const state of states(record)) state.skipped_for &&= state.id;
  },
  "on_end tells each end, and only the end": (record) => {
    effectAt(record, "notice:").args.status = "running";
  },
  "a block runs as its steps written out": (record) => {
    effectAt(record, "waves.1.").args.of = "guess";
  },
  "a check settles a write only by finding it": (record) => {
    const found = states(record)
      .flatMap(({ steps }) => steps)
      .find((entry) => entry.settled_by);
    record.ops.calls[found.output.n].effect = false;
  },
  "the first signal is the step's output": (record) => {
    for (const entry of log(record).filter(({ label }) => label === "signal")) entry.status = 200;
  },
  "writes are undone last first, and only when that is due": (record) => {
    effectAt(record, "undo:").args.of = "another";
  },
  "undone shows what was undone, and bars a resume": (record) => {
    for (const state of states(record)) state.undone = [];
  },
  "a workflow has its labels, and is listed by them": (record) => {
    for (const state of states(record)) state.labels = {};
  },
};
