// Rivals roll out to one site. Their runbook has a lock, labels, both kinds of block, a check, a signal, undos and on_end.
import { cel, urlOf } from "../ops/workload.mjs";
import { sleep } from "../util.mjs";

const RIVALS = 3;
const ROUNDS = 3;
const PLANS = ["", "", "", "", "", "", "slow", "no", "busy", "lost", "drop"];

const planned = (name, more) => ({
  op: `${cel("input.job")}/${cel(name)}`,
  plan: cel(`input.plans[${name}]`),
  ...more,
});
/** `name` is an expression for the step's written-out id. */
const undoable = (id, name, tool, of) => ({
  id,
  tool,
  args: planned(name, { of: cel(of) }),
  undo: { tool, args: planned(`'undo:' + ${name}`, { of: cel("output.n") }) },
});
const rollout = (ifBusy) => ({
  kind: "runbook",
  name: `rollout-${ifBusy}`,
  lock: { key: cel("input.site"), if_busy: ifBusy },
  labels: { site: cel("input.site") },
  steps: [
    { id: "owner", include: "lookup", args: { q: cel("input.site") } },
    {
      id: "waves",
      repeat: ROUNDS,
      while: "index < input.rounds",
      steps: [
        undoable(
          "push",
          "'waves.' + string(index) + '.push'",
          "sought",
          "index == 0 ? steps.owner : rounds[index - 1].push.n",
        ),
      ],
    },
    { id: "built", signal: {} },
    undoable("last", "'last'", "plain", "steps.built.by"),
  ],
  on_end: { tool: "keep", args: { op: `${cel("workflow.id")}/end`, status: cel("workflow.status") } },
});

export const documents = (port) => [
  { kind: "tool", name: "find", effect: "read", url: urlOf(port, "/find/0") },
  {
    kind: "tool",
    name: "sought",
    effect: "write",
    url: urlOf(port, "/plain/sought"),
    timeout: "2s",
    settle: {
      tool: "find",
      args: { key: cel("idempotency_key") },
      applied: "size(found) > 0",
      output: "found[0]",
      for: "3s",
    },
  },
  {
    kind: "runbook",
    name: "lookup",
    steps: [{ id: "look", tool: "echo", args: { q: cel("input.q") } }],
    output: cel("steps.look.n"),
  },
  rollout("wait"),
  rollout("skip"),
];

export const pushesOf = (rounds) => Array.from({ length: rounds }, (_, round) => `waves.${round}.push`);

async function rival(p, id) {
  const { draw } = p;
  const steps = [...pushesOf(ROUNDS), "last"].flatMap((step) => [step, `undo:${step}`]);
  const plans = Object.fromEntries(steps.map((step) => [step, draw.pick(PLANS)]));
  const soon = (act) => sleep(draw.between(0, 2500)).then(act);
  await soon(() =>
    p.submit(
      id,
      `rollout-${draw.pick(["wait", "wait", "skip"])}`,
      { site: p.id, rounds: draw.pick([0, 1, 2, ROUNDS]), plans },
      { mode: draw.pick(["speculative", "parallel", "serial"]) },
    ),
  );
  const signal = (by) => p.ask("signal", "POST", `/workflows/${id}/signals/built`, { body: { by } });
  const [state] = await Promise.all([
    p.end(id, { wait: "400ms" }),
    soon(() => signal("one")),
    soon(() => signal("another")),
    draw() < 0.3 && soon(() => p.post("cancel", id, draw.pick([undefined, { undo: true }, { undo: true }]))),
  ]);
  if (state.status === "failed" && state.undone?.length) await p.post("resume", id);
}

export const ROLLOUTS = {
  every: 500,
  lanes: 2,
  async play(p) {
    // A cluster takes these only once it is upgraded.
    const body = { documents: documents(p.stage.options.port) };
    p.stage.hasRollouts ||= (await p.once("rollouts", "POST", "/apply", { body })).status === 200;
    if (!p.stage.hasRollouts) return;
    p.facts.ids = Array.from({ length: RIVALS }, (_, nth) => `${p.id}-${nth}`);
    await Promise.all(p.facts.ids.map((id) => rival(p, id)));
    await p.ask("by label", "GET", `/workflows?label=site=${p.id}`);
  },
};
