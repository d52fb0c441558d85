// For the rule of the firings, a change to a record that must break it.
export const FORGERIES = {
  "a resolved alert is its workflow's signal": (record) => {
    for (const { json } of record.ops.plays.flatMap(({ log }) => log))
      if (json?.runbook === "track" && json.steps?.[1]) json.steps[1].output.labels.job = "another";
  },
};
