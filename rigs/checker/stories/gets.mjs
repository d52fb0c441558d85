// Reads by GET, at servers with and without caches. Each story defines its tool anew, so that the evidence starts afresh.
import { cel, urlOf, write, writeTool } from "../ops/workload.mjs";
import { now, same } from "../util.mjs";
import { recordOf } from "./servers.mjs";
import { anthology } from "./story.mjs";

/** Five to learn from, and two more. */
const RUNS = 7;

const tools = (port) => ({
  keep: writeTool(port),
  slow: { effect: "read", url: urlOf(port, "/slow/0"), max_concurrency: 50 },
});

/** `other` needs no guess, and `own` is worth a scout, whose reply a cache would give to the read after the write. */
export const documents = (port, name, server, more) => {
  const look = (id, q) => ({ id, tool: name, args: { q } });
  const tool = {
    effect: "read",
    method: "GET",
    url: urlOf(port, `/${server}/${name}`),
    query: { q: cel("args.q") },
    max_concurrency: 50,
    ...more,
  };
  const steps = [
    { id: "first", tool: "slow" },
    look("other", `${cel("input.job")}-other`),
    write("w"),
    look("own", cel("input.job")),
    look("owner", cel("steps.own.owner")),
  ];
  return [{ [name]: tool }, { [name]: { steps } }];
};

async function runAll(p, server, more) {
  p.facts.server = server;
  await p.define(...documents(p.stage.options.port, p.id, server, more));
  for (let nth = 0; nth < RUNS && !p.stopped; nth++) {
    await p.submit(`${p.id}-run${nth}`, p.id);
    await p.end(`${p.id}-run${nth}`);
  }
  const entry = (await p.ask("statistics", "GET", "/statistics")).json?.tools?.find(({ name }) => name === p.id);
  p.log.pop(); // It grows with every story.
  Object.assign(p.facts, { notEarly: entry?.not_early, at: now() });
  for (const kind of ["runbooks", "tools"]) await p.ask("delete", "DELETE", `/${kind}/${p.id}`);
}

const getsOf = ({ calls }) => calls.filter(({ kind }) => !["slow", "keep"].includes(kind));
const isEarly = (run) => (call) =>
  run.calls.filter(({ kind }) => kind === "slow").every(({ replied }) => call.arrived < replied);
const hasBuster = ({ url }) => url.includes("&");

const stories = {
  "an early GET changes no answer": {
    play: (p, round) => runAll(p, ["caching", "dropping", "filtering", "direct"][round % 4]),
    holds: ({ runs }) =>
      runs.every(({ final: { id, steps } }) =>
        same(
          [1, 3, 4].map((at) => steps[at]?.output),
          [recordOf(`${id}-other`, false), recordOf(id, true), recordOf(recordOf(id).owner, false)],
        ),
      ),
    forge: ({ states }) => states.forEach(({ steps }) => steps[3] && Object.assign(steps[3].output, { state: "old" })),
  },

  "a GET starts early after five runs": {
    play: (p) => runAll(p, "direct"),
    holds: ({ runs, facts, calmUntil }) =>
      runs.slice(5).some((run) => getsOf(run).some(isEarly(run))) || (calmUntil(facts.at) ? false : undefined),
    forge: ({ calls }) => calls.forEach((call) => call.kind === "slow" && Object.assign(call, { replied: 0 })),
  },

  "a GET with uncached: false is never early, and never probed": {
    play: (p) => runAll(p, "direct", { uncached: false }),
    holds: ({ runs }) => runs.every((run) => !getsOf(run).some((call) => hasBuster(call) || isEarly(run)(call))),
    forge: ({ calls }) => calls.forEach((call) => Object.assign(call, { url: `${call.url}&_=1` })),
  },

  "not_early says why a tool's reads wait": {
    play: (p) => runAll(p, "filtering"),
    holds: ({ facts, calmUntil }) => Boolean(facts.notEarly) || (calmUntil(facts.at) ? false : undefined),
    forge: ({ facts }) => Object.assign(facts, { notEarly: undefined }),
  },
};

export const GETS = anthology("gets", { tools, stories });
