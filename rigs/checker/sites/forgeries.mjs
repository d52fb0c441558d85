// For each rule of the pools, a change to a record that must break it.
const entries = (record, label) =>
  record.ops.plays
    .filter(({ scene }) => scene === "pools")
    .flatMap(({ log }) => log)
    .filter((entry) => entry.label === label);
const callAt = (record, step) => record.ops.calls.find((call) => call.wf?.startsWith("pools-") && call.step === step);
const again = (step, more) => (record) =>
  record.ops.calls.push({ ...callAt(record, step), n: record.ops.calls.length, ...more });
const changed = (step, more) => (record) => Object.assign(callAt(record, step), more);

export const FORGERIES = {
  "a pool is made once, and its token opens no route": (record) => {
    entries(record, "no route")[0].status = 200;
  },
  "a call waits unsent while its pool has no worker": (record) => {
    for (const { json } of entries(record, "no worker").filter(({ status }) => status === 200)) json.next_step = {};
  },
  "a deleted pool's worker gets no call of its successor either": again("west", { wf: "pools-0-late" }),
  "only the machine's owner says what a pool may call": again("west", { wf: "pools-0-unsent" }),
  "a pool's workers make its calls, and no others": changed("west", { site: "the-cluster" }),
  "no pool's value is a guess for another": changed("east", { arrived: 0 }),
  "a command gets its call, and nothing else of Forkline's": changed("script", { variables: "FORKLINE_PRIVATE" }),
  "a pool's write is shown as it went, and never resent unasked": again("script"),
};
