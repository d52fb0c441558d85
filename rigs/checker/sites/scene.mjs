// Two customers' pools, from their making to their deletion. One site is paused, cut off, killed and drained meanwhile.
import { cel, urlOf, write } from "../ops/workload.mjs";
import { now, sleep } from "../util.mjs";
import { Site } from "./site.mjs";

/** The steps that must fail with no call. */
export const UNSENT = ["outside", "unknown", "sneaky"];
export const WRITES = ["change", "script"];
const PLANS = ["", "", "", "", "slow", "no", "lost", "drop", "broke"];

export function documents(port, id) {
  const tool = (name, effect, pool, more) => ({
    kind: "tool",
    name: `${id}-${name}`,
    effect,
    pool: pool && `${id}-${pool}`,
    ...more,
  });
  const at = (path, server) => ({ url: urlOf(port, path, server), headers: { "X-Site": cel("secrets.SITE") } });
  const read = (name, from) => ({ id: name, tool: `${id}-${name}`, args: { q: cel(from) } });
  const runbook = (name, steps) => ({ kind: "runbook", name: `${id}-${name}`, steps });
  return [
    tool("west", "read", "west", { ...at("/steady/0"), retry_for: "5s" }),
    tool("east", "read", "east", at("/steady/0")),
    tool("own", "read", undefined, at("/echo/0")),
    tool("change", "write", "east", { ...at("/plain/0"), timeout: "2s" }),
    tool("script", "write", "east", { command: "change", timeout: "10s" }),
    tool("outside", "read", "east", at("/echo/0", "other")),
    tool("unknown", "write", "east", { command: "other" }),
    tool("sneaky", "read", "east", { command: "change" }),
    runbook("west", [read("west", "input.job")]),
    runbook(
      "unsent",
      UNSENT.map((name) => write(name, `${id}-${name}`, { on_error: "continue" })),
    ),
    runbook("both", [
      read("west", "input.svc"),
      read("east", "steps.west.v"),
      read("own", "input.svc"),
      ...WRITES.map((name) => write(name, `${id}-${name}`, { on_error: "continue" })),
    ]),
  ];
}

/** Only the first answer shows the token, so a pool whose answer was lost is made anew. */
async function create(p, pool) {
  while (!p.stopped) {
    const { status, json } = await p.change("create", "PUT", `/pools/${pool}`, { body: {} });
    if (status === 201) return json.token;
    await p.change("discard", "DELETE", `/pools/${pool}`);
  }
  return undefined;
}

const HARMS = {
  async pause(site, ms) {
    site.child.kill("SIGSTOP");
    await sleep(ms);
    site.child.kill("SIGCONT");
  },
  async cut(site, ms) {
    site.cut(true);
    await sleep(ms);
    site.cut(false);
  },
  async kill(site) {
    await site.stop("SIGKILL");
    site.killedAt = now();
    site.start();
  },
  async drain(site) {
    await site.stop("SIGTERM");
    site.start();
  },
};

/** No doubt of a pool's killed worker has `sender_stopped`, so its owner forces that. */
async function visit(p, id, site) {
  const [plans, began] = [Object.fromEntries(WRITES.map((name) => [name, p.draw.pick(PLANS)])), now()];
  await p.submit(id, `${p.id}-both`, { svc: "cart", plans });
  await p.until(id, undefined, {
    meanwhile: (state) => state.in_doubt && p.settle(state, { force: site.killedAt > began - 20_000 }),
  });
}

async function underFaults(p, site) {
  const visits = [];
  let open = 0;
  const load = setInterval(() => {
    if (open >= 8) return;
    open++;
    visits.push(visit(p, `${p.id}-${visits.length}`, site).finally(() => open--));
  }, 500);
  for (const name of p.draw.shuffle(Object.keys(HARMS))) {
    await sleep(4000);
    await p.stage.moment(4000);
    if (p.stage.draining) break;
    (p.facts.harms ??= []).push({ name, at: now() });
    await HARMS[name](site, p.draw.between(1000, 12_000));
  }
  clearInterval(load);
  await Promise.all(visits);
}

export const SITES = {
  every: 1000,
  async play(p) {
    const [east, west] = ["east", "west"].map((name) => new Site(p.stage, `${p.id}-${name}`));
    const body = { documents: documents(p.stage.options.port, p.id) };
    await p.change("no pool", "POST", "/apply", { body });
    const tokens = [await create(p, east.name), await create(p, west.name)];
    if (p.stopped) return;
    await p.change("taken", "PUT", `/pools/${east.name}`, { body: {} });
    await p.ask("no route", "GET", "/tools", { token: tokens[0] });
    await p.change("define", "POST", "/apply", { body });
    try {
      await p.submit(`${p.id}-unsent`, `${p.id}-unsent`);
      await sleep(1000);
      await p.ask("no worker", "GET", `/workflows/${p.id}-unsent`);
      await Promise.all([east.open(tokens[0]), west.open(tokens[1])]);
      await p.end(`${p.id}-unsent`);
      await underFaults(p, east);
      await p.stage.moment(4000);
      await p.change("delete", "DELETE", `/pools/${west.name}`);
      if (p.index % 2) await create(p, west.name);
      await p.submit(`${p.id}-late`, `${p.id}-west`, {}, { any: true, timeoutMs: 3000 });
      await p.end(`${p.id}-late`);
    } finally {
      await Promise.all([east.close(), west.close()]);
    }
  },
};
