// Judges the firings, from the documents alone.
import { canon, groupBy } from "../util.mjs";

export function judgeFirings({ rule, finals, byOp }, play) {
  const delivered = groupBy(
    play.log.filter(({ label, status }) => label === "firing" && status === 200),
    ({ job }) => job,
  );
  for (const [job, entries] of delivered) {
    const [id, ...others] = new Set(entries.map(({ json }) => json.alerts[0].workflow));
    const state = finals.get(`firings/${id}`);
    rule("one firing starts one workflow", id && !others.length, () => canon(entries));
    const signal = state?.steps[1]?.output;
    rule(
      "a resolved alert is its workflow's signal",
      signal?.status === "resolved" && signal.labels.job === job,
      () => `${job}: ${canon(state)}`,
    );
  }
  const effects = [...delivered.keys()]
    .flatMap((job) => ["open", "close"].flatMap((step) => byOp.get(`${job}/${step}`) ?? []))
    .filter(({ effect }) => effect)
    .sort((a, b) => a.arrived - b.arrived);
  rule(
    "a lock has one holder, in the order of asking",
    effects.every(({ wf }, nth) => wf === effects[nth - (nth % 2)].wf),
    () => canon(effects),
  );
}
