// For each rule of the revisions, a change to a record that must break it.
const accepted = (label) => (record) => {
  record.ops.plays
    .filter(({ scene }) => scene === "revisions")
    .flatMap(({ log }) => log)
    .find((entry) => entry.label === label).status = 200;
};
const changed = (more) => (record) =>
  Object.assign(
    record.ops.calls.find(({ wf }) => /^revisions-.*-old$/.test(wf)),
    more,
  );

export const FORGERIES = {
  "a tool and its callers change together": accepted("half wrong"),
  "a workflow runs its own version, with that version's requests": changed({ version: "2" }),
  "a signal needs only its role, and follows a resume": accepted("only signals"),
  "a resolved output has all that is read of it": accepted("unfit"),
  "a hold on a runbook holds it wherever it is included": changed({ arrived: 0 }),
};
