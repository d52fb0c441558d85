// Judges the scouts and hints of the runbook "scouted", as its tools saw them.
// That no scout is committed or shared follows from the rules on barriers.

import { canon, same } from "../util.mjs";

export function judgeGlimpses({ rule, calls, callsOf, triesOf }, name, final) {
  if (final.runbook !== "scouted") return;
  const own = callsOf.get(name) ?? [];
  const written = Math.min(...own.filter((call) => call.step === "w" && call.replied).map((call) => call.replied));
  const approved = Math.min(
    ...triesOf
      .get(name)
      .filter(({ verb }) => verb === "approve")
      .map(({ asked }) => asked),
  );
  const isScout = (call) => call.step !== "w" && call.arrived < written;
  const committed = final.steps.flatMap(({ output }) => calls[output?.n] ?? []);
  for (const call of own.filter((one) => isScout(one) || one.args.hint))
    rule(
      "a scout or a hint is only a guess, and passes no approval",
      call.guess &&
        final.mode === "speculative" &&
        !committed.includes(call) &&
        (["a", "b"].includes(call.step) || call.arrived >= approved),
      () => canon(call),
    );
  for (const scout of own.filter(isScout))
    rule(
      "a scout and its read pass caches",
      [scout, ...committed.filter((call) => call.step === scout.step && same(call.args, scout.args))].every((call) =>
        call.cache?.includes("no-cache"),
      ),
      () => canon(scout),
    );
}
