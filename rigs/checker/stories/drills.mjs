// Stories of groups, keys, resolves and late changes.
import { cel, urlOf, write, writeTool } from "../ops/workload.mjs";
import { now, sleep } from "../util.mjs";
import { anthology } from "./story.mjs";

const keyed = { idempotency_key: cel("input.key"), idempotency_window: "1h" };
const tools = (port) => ({
  keep: writeTool(port),
  gated: writeTool(port),
  plain: { effect: "write", url: urlOf(port, "/plain/0") },
  hides: { effect: "write", url: urlOf(port, "/raw/half_gzip") },
  redirects: { effect: "write", url: urlOf(port, "/raw/away") },
});
const runbooks = {
  members: { steps: [{ together: [write("held", "gated"), write("doubted", "plain"), write("free")] }] },
  pair: { steps: [{ together: [write("held", "gated"), write("free")] }] },
  reads: { steps: [write("w", "plain")], output: { n: cel("steps.w.n") } },
  risky: { steps: [write("w", "plain")] },
  hidden: { steps: [write("w", "hides")] },
  redirected: { steps: [write("w", "redirects")] },
  keyed: { steps: [write("w", "keep", keyed)] },
  "keyed-too": { steps: [write("w", "keep", keyed)] },
  equals: { steps: [{ id: "w", tool: "keep", for_each: "input.items", args: { item: cel("item") } }] },
};

const isHeld = (state) => state.waiting?.for === "hold";
const doubtOf = async (p) => (await p.until(p.id, (state) => state.in_doubt)).in_doubt;
const word = ({ step, attempt }, outcome, output) => ({ body: { step, attempt, outcome, output } });

/** Whether the tool applies this member within 10 s. */
async function isApplied(p, member) {
  for (const began = now(); now() - began < 10_000; await sleep(100))
    if (await p.stage.tools.applied(`${p.id}/${member}`)) return true;
  return false;
}

async function holding(p, path, work) {
  await p.change("hold", "PUT", `${path}/hold`, { body: { reason: p.id } });
  await work();
  await p.change("release", "DELETE", `${path}/hold`);
}

const unknown = (runbook) => ({
  async play(p) {
    await p.submit(p.id, runbook);
    p.facts.doubted = Boolean(await doubtOf(p));
    await p.post("cancel", p.id);
  },
  holds: ({ facts, calls }) => facts.doubted && calls.length <= 1,
  forge: ({ calls, add }) => add(calls[0]),
});

const stories = {
  "no member waits for another's hold or doubt": {
    play: (p) =>
      holding(p, "/tools/gated", async () => {
        await p.submit(p.id, "members", { plans: { doubted: "drop" } });
        Object.assign(p.facts, { passed: await isApplied(p, "free"), at: now() });
      }),
    holds: ({ facts, calmUntil }) => (facts.passed || calmUntil(facts.at) ? facts.passed : undefined),
    forge: ({ facts }) => Object.assign(facts, { passed: false }),
  },

  "a cancel stops the members that have not left": {
    play: (p) =>
      holding(p, "/tools/gated", async () => {
        await p.submit(p.id, "pair");
        p.facts.left = await isApplied(p, "free");
        await p.post("cancel", p.id);
      }),
    holds: ({ facts, final: { status, steps }, calls }) =>
      status === "cancelled" &&
      calls.every(({ step }) => step === "free") &&
      (!facts.left || (steps[0]?.status === "failed" && steps[0].error.includes("not sent") && steps.length === 2)),
    forge: ({ calls }) => Object.assign(calls[0], { step: "held" }),
  },

  "a held write does not ask for its key": {
    play: (p) =>
      holding(p, "/runbooks/keyed-too", async () => {
        await p.submit(p.id, "keyed-too", { key: p.id });
        await p.until(p.id, isHeld);
        await p.submit(`${p.id}-rival`, "keyed", { job: p.id, key: p.id });
        Object.assign(p.facts, { passed: await isApplied(p, "w"), at: now() });
      }),
    holds: ({ id, facts, final, calmUntil }) =>
      facts.passed || calmUntil(facts.at) ? facts.passed && final.steps[0].shared_from === `${id}-rival` : undefined,
    forge: ({ facts }) => Object.assign(facts, { passed: false }),
  },

  "a person's output must have what is read later": {
    async play(p) {
      await p.submit(p.id, "reads", { plans: { w: "lost" } });
      const doubt = await doubtOf(p);
      if (doubt) await p.ask("misfit", "POST", `/workflows/${p.id}/resolve`, word(doubt, "applied", { other: 1 }));
    },
    holds: ({ answer, final, calls }) =>
      answer("misfit")?.status >= 400 && final.output?.n === calls.find(({ effect }) => effect)?.n,
    forge: ({ answer }) => Object.assign(answer("misfit"), { status: 200 }),
  },

  "a halted doubt is never sent again": {
    async play(p) {
      await p.submit(p.id, "risky", { plans: { w: "drop" } });
      const doubt = await doubtOf(p);
      await p.post("cancel", p.id);
      if (doubt) await p.ask("late word", "POST", `/workflows/${p.id}/resolve`, word(doubt, "not_applied"));
    },
    holds: ({ final, calls }) => final.status === "cancelled" && calls.length <= 1,
    forge: ({ calls, add }) => add(calls[0]),
  },

  "a redirect leaves a write unknown": unknown("redirected"),
  "a reply that could hide a page leaves a write unknown": unknown("hidden"),

  "a key with a null in it fails unsent": {
    play: (p) => p.submit(p.id, "keyed", { key: null }),
    holds: ({ final, calls }) => final.status === "failed" && !calls.length,
    forge: ({ id, add }) => add({ wf: id, args: {} }),
  },

  "equal items each get a write": {
    play: (p) => p.submit(p.id, "equals", { items: ["a", "a", "a"] }),
    holds: ({ calls }) => calls.filter(({ effect }) => effect).length === 3,
    forge: ({ calls }) => Object.assign(calls[0], { effect: false }),
  },

  "an apply defines all or none": {
    async play(p) {
      const documents = [
        { kind: "tool", name: p.id, ...writeTool(p.stage.options.port) },
        { kind: "runbook", name: p.id, steps: [write("w", "undefined-tool")] },
      ];
      await p.ask("apply", "POST", "/apply", { body: { documents } });
      await p.ask("look", "GET", `/tools/${p.id}`);
    },
    holds: ({ answer }) => answer("apply").status >= 400 && answer("look").status === 404,
    forge: ({ answer }) => Object.assign(answer("look"), { status: 200 }),
  },

  "a late or stale release lifts no later hold": {
    async play(p) {
      const path = "/runbooks/risky/hold";
      const standing = async (label) => (await p.ask(label, "GET", "/controls")).json?.holds?.[0];
      await p.change("hold", "PUT", path, { body: { reason: "earlier" } });
      const earlier = await standing("before");
      const { headers } = await p.change("release", "DELETE", path);
      await sleep(5);
      await holding(p, "/runbooks/risky", async () => {
        await p.ask("late", "DELETE", path, { headers });
        await p.ask("stale", "DELETE", `${path}?if_held_at=${earlier?.at}`);
        await standing("after");
      });
    },
    holds: ({ id, answer }) => answer("stale").status === 409 && answer("after").json.holds[0]?.reason === id,
    forge: ({ answer }) => answer("after").json.holds.pop(),
  },
};

export const DRILLS = anthology("drills", { tools, runbooks, stories });
