// For each rule of the pools, a change to a record that must break it.
const plays = (record) => record.ops.plays.filter(({ scene }) => scene === "pooled");
const playOf = (record, runbook) =>
  plays(record).find(({ log }) => log.some(({ json }) => json?.runbook === runbook && json.ended_at));
const statesOf = (record, runbook) =>
  record.ops.plays
    .flatMap(({ log }) => log.map(({ json }) => json))
    .filter((json) => json?.namespace === "site" && json.runbook === runbook && json.steps?.length);
const shows = (runbook, change) => (record) =>
  statesOf(record, runbook).forEach((state) => change(state.steps[0], state));
const ran = (runbook, run) => (record) => playOf(record, runbook).facts.runs.push(run);

export const FORGERIES = {
  "a command gets its arguments as they are, and no more": shows("works", ({ output }) =>
    Object.assign(output, { inherited: "the worker's own" }),
  ),
  "a command's end means what the manual says": shows("crashes", (step) =>
    Object.assign(step, { status: "failed", resolved: undefined }),
  ),
  "a stopped sender has left no process": (record) => Object.assign(playOf(record, "hangs").facts, { outlived: true }),
  "a pool's worker does only what its config allows": ran("disguised", { pool: "east", step: "s" }),
  "a call waits for its own pool, and then fails unsent": (record) => {
    const play = playOf(record, "deserted");
    play.began = play.log.at(-1).answered - 500;
  },
  "a deleted pool's worker gets no call": ran("dismissed", { pool: "west", step: "s" }),
  "no guess goes from one pool to another": ran("crosses", { pool: "west", step: "there", guess: true }),
  "a pool's worker gets only its own calls": ran("crosses", { pool: "west", step: "here" }),
  "a pool's token cannot use the API": (record) => {
    const tries = plays(record).flatMap(({ log }) => log);
    tries.find(({ label }) => label === "as a pool").status = 200;
  },
  "one coordinator's failure puts no pool's write in doubt": shows("works", (_, state) =>
    Object.assign(state, { in_doubt: { step: "works" } }),
  ),
};
