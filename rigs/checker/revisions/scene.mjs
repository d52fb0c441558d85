// A tool, a runbook and its includer are changed together, while workflows of the older version wait for signals.
import { cel, urlOf } from "../ops/workload.mjs";

/** The version that each of a playing's workflows must run. */
export const VERSIONS = { old: 1, pinned: 1, new: 2 };

export const documents = (port, id, version) => [
  {
    kind: "runbook",
    name: id,
    steps: [
      { id: "go", signal: {} },
      { id: "part", include: `${id}-part`, args: { job: cel("input.job"), plan: cel("input.plan") } },
      { id: "done", signal: {} },
    ],
    output: { made: cel("steps.part"), version },
  },
  {
    kind: "runbook",
    name: `${id}-part`,
    steps: [{ id: "w", tool: id, args: { op: `${cel("input.job")}/w`, plan: cel("input.plan"), version } }],
    output: cel("steps.w.n"),
  },
  { kind: "tool", name: id, effect: "write", url: urlOf(port, `/plain/${version}`), timeout: "2s" },
];

async function finish(p, id, signal) {
  const carryOn = (run) =>
    p.until(run, (state) => state.waiting?.step === "done", {
      async meanwhile(state) {
        if (!state.in_doubt) return;
        const { step, attempt } = state.in_doubt;
        await p.ask("unfit", "POST", `/workflows/${run}/resolve`, {
          body: { step, attempt, outcome: "applied", output: p.draw.pick([null, { other: 1 }]) },
        });
        await p.settle(state);
      },
    });
  const last = (await carryOn(id)).status === "failed" ? (await p.post("resume", id)).json?.id : id;
  await signal(id, "done");
  if (last) await p.end(last);
}

export const REVISIONS = {
  every: 2000,
  async play(p) {
    const idOf = (name) => `${p.id}-${name}`;
    const [ids, hold] = [Object.keys(VERSIONS).map(idOf), `/runbooks/${p.id}-part/hold`];
    const apply = (label, version, ...more) =>
      p.change(label, "POST", "/apply", {
        body: { documents: p.draw.shuffle([...documents(p.stage.options.port, p.id, version), ...more]) },
      });
    const submit = (label, id, version, token) =>
      p.ask(label, "PUT", `/workflows/${id}`, {
        token,
        body: {
          runbook: p.id,
          version,
          labels: { own: id },
          input: { job: id, plan: p.draw.pick(["", "no", "lost"]) },
        },
      });
    const tokens = (p.stage.tokens ??= {});
    for (const role of ["run", "signal"])
      tokens[role] ??= (await p.once("token", "POST", "/tokens", { body: { name: idOf(role), role } })).json?.token;
    if (!tokens.run || !tokens.signal || (await apply("define", 1)).status !== 200) return;
    const signal = (id, step) =>
      p.ask("signal", "POST", `/workflows/${id}/signals/${step}`, { body: { step }, token: tokens.signal });

    await apply("half wrong", 2, { kind: "runbook", name: idOf("wrong"), steps: [{ id: "a", tool: "nobody" }] });
    await submit("submit", idOf("old"));
    await p.stage.moment(3000);
    await apply("define", 2);
    await Promise.all([
      submit("submit", idOf("new")),
      submit("submit", idOf("pinned"), 1),
      submit("not an admin", idOf("refused"), 1, tokens.run),
      p.ask("only signals", "GET", `/workflows/${idOf("old")}`, { token: tokens.signal }),
    ]);
    await p.change("hold", "PUT", hold, { body: { reason: "wherever it is included" } });
    await Promise.all(
      ids.map((id) =>
        signal(id, "go").then(() => p.until(id, (state) => state.waiting?.for === "hold" || state.steps[1])),
      ),
    );
    await p.change("release", "DELETE", hold);
    await Promise.all(ids.map((id) => finish(p, id, signal)));
  },
};
