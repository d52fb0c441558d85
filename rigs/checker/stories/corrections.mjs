// Replies that only look like a tool's, new keys, and tools that refuse a copy of a running query.
import { cel, urlOf, write, writeTool } from "../ops/workload.mjs";
import { same } from "../util.mjs";
import { anthology } from "./story.mjs";

const DOUBTFUL = ["closed", "empty_page", "challenge"];
const BARE = { bare_json: 12, bare_untyped: 12, bare_html: "12", bare_xml: "true" };

const tools = (port) => ({
  keep: writeTool(port),
  plain: { effect: "write", url: urlOf(port, "/plain/0") },
  send: { effect: "write", url: urlOf(port, "/raw"), path: `/${cel("args.name")}` },
  fetch: { effect: "read", url: urlOf(port, "/raw"), path: `/${cel("args.name")}`, output: "body" },
  single: { effect: "read", url: urlOf(port, "/single/0"), max_concurrency: 50, timeout: "3s" },
  steady: { effect: "read", url: urlOf(port, "/steady/0"), max_concurrency: 50 },
});
const runbooks = {
  doubtful: { steps: [{ id: "w", tool: "send", args: { name: cel("input.name") } }] },
  bare: { steps: Object.keys(BARE).map((name) => ({ id: name, tool: "fetch", args: { name } })) },
  risky: { steps: [write("w", "plain")] },
  hasty: { steps: [write("w", "plain", { timeout: "500ms" })] },
  // The read after the write is worth a scout, which is still running when the read's turn comes.
  copied: {
    steps: [
      write("w"),
      { id: "a", tool: "single", args: { q: cel("input.job") } },
      { id: "b", tool: "steady", args: { q: cel("steps.a.v") } },
    ],
  },
};

const newKey = (p, { step, attempt }, more) =>
  p.ask("new key", "POST", `/workflows/${p.id}/resolve`, {
    body: { step, attempt, outcome: "not_applied", new_key: true, ...more },
  });

const stories = {
  "a 499, an empty page or a challenge leaves a write unknown": {
    async play(p, round) {
      await p.submit(p.id, "doubtful", { name: DOUBTFUL[round % DOUBTFUL.length] });
      p.facts.doubted = Boolean((await p.until(p.id, (state) => state.in_doubt)).in_doubt);
      await p.post("cancel", p.id);
    },
    holds: ({ facts, calls }) => (calls.length ? facts.doubted && calls.length === 1 : undefined),
    forge: ({ facts }) => Object.assign(facts, { doubted: false }),
  },

  "a bare value is JSON only under a JSON type, or none": {
    play: (p) => p.submit(p.id, "bare"),
    holds: ({ final }) =>
      same(
        final.steps.map(({ output }) => output),
        Object.values(BARE),
      ),
    forge: ({ states }) => states.forEach(({ steps }) => steps[2] && Object.assign(steps[2], { output: 12 })),
  },

  "after new_key, all attempts have one new key": {
    async play(p) {
      await p.submit(p.id, "risky", { plans: { w: "drop,busy" } });
      const { in_doubt: doubt } = await p.until(p.id, (state) => state.in_doubt?.sender_stopped, { limitMs: 20_000 });
      if (doubt?.sender_stopped) await newKey(p, doubt);
    },
    holds({ answer, log, calls }) {
      if (answer("new key")?.status !== 200) return undefined;
      const { asked } = log.find(({ label }) => label === "new key");
      const keysOf = (fits) => new Set(calls.filter(fits).map(({ key }) => key));
      const [before, after] = [keysOf(({ arrived }) => arrived < asked), keysOf(({ arrived }) => arrived > asked)];
      return after.size === 1 && !before.has([...after][0]);
    },
    forge: ({ calls }) => Object.assign(calls.at(-1), { key: calls[0].key }),
  },

  "new_key waits for the sender, even with force": {
    async play(p) {
      await p.submit(p.id, "hasty", { plans: { w: "late_no" } });
      const { in_doubt: doubt } = await p.until(p.id, (state) => state.in_doubt);
      if (doubt && !doubt.sender_stopped) await newKey(p, doubt, { force: true });
    },
    holds({ answer, calls: [first], began, history }) {
      const word = answer("new key");
      // The worker listens for a late reply, so it cannot have stopped before that, unless it was harmed.
      const early = word && first?.replied > word.answered && !history.harmedWorkers(began, word.answered);
      return early ? word.status === 409 : undefined;
    },
    forge: ({ answer }) => Object.assign(answer("new key") ?? {}, { status: 200 }),
  },

  "no step fails as a copy of an extra call": {
    play: (p) => p.submit(p.id, "copied"),
    holds: ({ final, calls }) =>
      calls.filter(({ kind }) => kind === "single").length > 1 ? final.status === "completed" : undefined,
    forge: ({ states }) => states.forEach((state) => Object.assign(state, { status: "failed" })),
  },

  "init founds nothing where there is a cluster": {
    play: (p) => p.once("init", "POST", "/v1/cluster/init", { any: true }),
    holds: ({ answer }) => answer("init") && answer("init").json?.outcome === "exists",
    forge: ({ answer }) => Object.assign(answer("init")?.json ?? {}, { outcome: "founded" }),
  },
};

export const CORRECTIONS = anthology("corrections", { tools, runbooks, stories });
