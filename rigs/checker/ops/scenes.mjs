// What operators, tenants and their scripts do. `every` is the pause between two playings, which overlap only with `lanes`.
// `open` comes before a scene's first playing, and `close` after its last.
import { createWriteStream, mkdirSync, writeFileSync } from "node:fs";
import http from "node:http";
import { join } from "node:path";
import { pipeline } from "node:stream/promises";
import { BUCKET } from "../bucket/scene.mjs";
import { FIRINGS } from "../firings/scene.mjs";
import { SCENES as POOLS } from "../pools/scenes.mjs";
import { REVISIONS } from "../revisions/scene.mjs";
import { ROLLOUTS } from "../rollouts/scene.mjs";
import { SITES } from "../sites/scene.mjs";
import { SCENES as STORIES } from "../stories/all.mjs";
import { now, random, sleep } from "../util.mjs";
import { Play } from "./play.mjs";
import { REQUESTS, TABLES } from "./tables.mjs";
import { PENDING_MS, pendingAlert } from "./tools.mjs";
import {
  BATCHES,
  cel,
  definitions,
  RANDOM_RUNBOOKS,
  randomRunbook,
  SIDE_BY_SIDE,
  urlOf,
  write,
  writeTool,
} from "./workload.mjs";

const isHeld = (state) => state.waiting?.for === "hold";
const iso = (ms) => new Date(Date.now() + ms).toISOString();
export const delivery = (fingerprint, startsAt, labels) => ({
  groupLabels: labels,
  alerts: [{ status: "firing", fingerprint, startsAt, labels }],
});

/** Each setting's path, its body for a number, where to read it, and how to find the number there. */
export const SETTINGS = {
  quota: ["/quota", (n) => ({ max_live: 1000 + n }), "/quota", (json) => json.max_live - 1000],
  hosts: [
    "/hosts",
    (n) => ({ allow: ["127.0.0.1", `h${n}.invalid`] }),
    "/hosts",
    (json) => Number(json.allow[1]?.match(/\d+/)),
  ],
  hold: [
    "/runbooks/asks/hold",
    (n) => ({ reason: `${n}` }),
    "/controls",
    (json) => Number(json.holds.find(({ runbook, name }) => (runbook ?? name) === "asks")?.reason),
  ],
  runbook: [
    "/runbooks/counted",
    (n) => ({ description: `number ${n}`, steps: [{ id: "z", wait: "1ms" }] }),
    "/runbooks/counted",
    (json) => Number(JSON.stringify(json).match(/number (\d+)/)?.[1]),
  ],
};

export const SCENES = {
  ...POOLS,
  ...STORIES,

  /** A random runbook, whose tools refuse, hang up and answer late. People approve, resolve, force, cancel and resume. */
  random: {
    every: 50,
    lanes: 8,
    async play(p) {
      const { draw, facts, stage } = p;
      const book = randomRunbook(stage.options.seed, (facts.book = Math.floor(draw() * RANDOM_RUNBOOKS)));
      const items = ["a", "b", "c"].slice(draw.pick([0, 0, 0, 1, 3]));
      const plan = () =>
        draw() < 0.55
          ? draw.pick(["", "", "slow"])
          : Array.from({ length: draw.pick([1, 1, 2, 3]) }, () =>
              draw.pick(["no", "no", "busy", "busy", "lost", "drop", "drop", "late", "late_no", "broke"]),
            ).join();
      const plans = Object.fromEntries(
        book.steps
          .flatMap(({ id, for_each: each }) => (each ? items.map((item) => `${id}/${item}`) : [id]))
          .map((op) => [op, plan()]),
      );
      await p.submit(
        p.id,
        `random${facts.book}`,
        { items, plans, flag: draw() < 0.5 },
        { mode: draw.pick(["speculative", "parallel", "serial"]) },
      );
      const cancelAt = draw() < 0.15 ? now() + draw.between(0, 4000) : Infinity;
      for (let [id, left] = [p.id, 4]; id && left--; ) {
        let cancelled;
        const state = await p.until(id, undefined, {
          wait: "400ms",
          async meanwhile(seen) {
            if (now() > cancelAt && !cancelled) cancelled = await p.post("cancel", id);
            else if (seen.waiting?.for === "approval" && draw() < 0.5)
              await p.post(draw.pick(["approve", "approve", "approve", "refuse"]), id, { step: seen.waiting.step });
            else if (seen.in_doubt && draw() < 0.6) await decide(p, seen);
          },
        });
        id = state.status === "failed" && left && (await p.post("resume", id)).json?.id;
      }
    },
  },

  /** Writes go side by side, and several are in doubt at once. People resolve them in any order, cancel and resume. */
  together: {
    every: 300,
    lanes: 3,
    async play(p) {
      const { draw, stage } = p;
      stage.hasGroups ||= [200, 201].includes(
        (await p.once("groups", "PUT", "/runbooks/together", { body: SIDE_BY_SIDE })).status,
      );
      if (!stage.hasGroups) return;
      const plans = Object.fromEntries(
        BATCHES.flat().map((op) => [
          op,
          draw.pick(["", "", "", "slow", "no", "busy", "lost", "drop", "drop,drop", "broke"]),
        ]),
      );
      await p.submit(p.id, "together", { plans }, { mode: draw.pick(["speculative", "parallel", "serial"]) });
      const cancelAt = draw() < 0.2 ? now() + draw.between(0, 2000) : Infinity;
      const meanwhile = (seen) =>
        now() > cancelAt && !seen.cancelled
          ? p.post("cancel", seen.id)
          : seen.doubts && p.settle({ ...seen, in_doubt: draw.pick(seen.doubts) });
      for (let id = p.id; id; ) {
        const state = await p.until(id, undefined, { wait: "400ms", meanwhile });
        id = state.status === "failed" && !id.endsWith(":r3") && (await p.post("resume", id)).json?.id;
      }
    },
  },

  rollouts: ROLLOUTS,
  pools: SITES,
  revisions: REVISIONS,
  firings: FIRINGS,
  bucket: BUCKET,

  /** A step that reads the workflow's start or id fails half way, and is resumed some seconds later. */
  resumed: {
    every: 1000,
    lanes: 2,
    async play(p) {
      const runbook = (p.facts.runbook = p.draw.pick([
        "older",
        "older",
        "guarded",
        "named",
        "unmoved",
        ...(p.stage.options.deadly ? ["younger"] : []),
      ]));
      const pods = ["b", "c", "d"].map((name) => ({ name, since: iso(runbook === "younger" ? 0 : -60_000) }));
      if (runbook === "older") pods.unshift({ name: "a", since: iso(2500) });
      if (runbook === "named") pods.unshift({ name: p.id });
      await p.submit(p.id, runbook === "unmoved" ? "older" : runbook, { pods, at: iso(0), plans: { "w/d": "no" } });
      if ((await p.end(p.id)).status !== "failed") return;
      await sleep(3500);
      const { json } = await p.post("resume", p.id);
      if (json?.id) await p.end(json.id);
    },
  },

  /** A tool is mended while its write is held or retried, or while its reads queue. Or the runbook goes, and the tool becomes a read. */
  mended: {
    every: 1500,
    async play(p) {
      const [{ port }, name, how] = [
        p.stage.options,
        `t${p.index}`,
        (p.facts.how = ["held", "retried", "queued", "later", "effect"][p.index % 5]),
      ];
      const tool = (version) =>
        how === "queued"
          ? { effect: "read", url: urlOf(port, `/slow/${version}`), max_concurrency: 1 }
          : writeTool(port, version);
      const steps =
        how === "queued"
          ? [{ id: "w", tool: name, for_each: "input.items", args: { i: cel("item") } }]
          : [
              ...(["later", "effect"].includes(how) ? [{ id: "ok", approval: { message: "?" } }] : []),
              write("w", name),
            ];
      await p.ask("define", "PUT", `/tools/${name}`, { body: tool(1) });
      await p.ask("define", "PUT", `/runbooks/${name}`, { body: { steps } });
      if (how === "held")
        await p.ask("hold", "PUT", `/tools/${name}/hold`, { body: { reason: "it pages the wrong team" } });
      await p.submit(
        p.id,
        name,
        { items: [..."abcdefghijkl"], plans: { w: how === "retried" ? "drop,busy,busy,drop,busy" : "" } },
        { mode: "parallel" },
      );
      await p.until(
        p.id,
        (state) => (how === "held" ? isHeld(state) : how === "queued" || state.waiting || state.retrying),
        { wait: "100ms" },
      );
      if (how === "effect") await p.ask("delete", "DELETE", `/runbooks/${name}`);
      await p.ask("mend", "PUT", `/tools/${name}`, {
        body: how === "effect" ? { effect: "read", url: urlOf(port, "/echo/2") } : tool(2),
      });
      if (how === "held") await p.ask("release", "DELETE", `/tools/${name}/hold`);
      await p.until(p.id, undefined, {
        meanwhile: (state) =>
          state.waiting?.for === "approval"
            ? p.post("approve", p.id, { step: "ok" })
            : isHeld(state) && p.ask("release", "DELETE", `/tools/${name}/hold`),
      });
    },
  },

  /** Workflows wait at an approval. Their read tool is mended, and their other tool's host is barred. Then they are approved, on any node that will. */
  rerouted: {
    every: 500,
    async play(p) {
      const [{ port }, ids] = [p.stage.options, Array.from({ length: 6 }, (_, i) => `${p.id}-${i}`)];
      p.ns = p.id;
      await p.ask("define", "PUT", "", { body: {} });
      await Promise.all([
        p.ask("define", "PUT", "/tools/own", { body: { effect: "read", url: urlOf(port, "/echo/1") } }),
        p.ask("define", "PUT", "/tools/other", { body: { effect: "read", url: urlOf(port, "/echo/1", "other") } }),
      ]);
      await p.ask("define", "PUT", "/runbooks/later", {
        body: {
          steps: [
            { id: "ok", approval: { message: "?" } },
            { id: "own", tool: "own" },
            { id: "other", tool: "other", on_error: "continue" },
          ],
        },
      });
      await Promise.all(ids.map((id) => p.submit(id, "later")));
      await p.stage.moment(20_000);
      await sleep(1000);
      await p.ask("mend", "PUT", "/tools/own", { body: { effect: "read", url: urlOf(port, "/echo/2") } });
      await p.ask("bar", "PUT", "/hosts", { body: { allow: [urlOf(port, "").slice("http://".length)] } });
      await Promise.all(
        ids.map((id) => p.post("approve", id, { step: "ok" }, { any: true, timeoutMs: 3000 }).then(() => p.end(id))),
      );
    },
  },

  /** Bursts at a full quota. Each id is tried once, and looked for when all has long been quiet. */
  refused: {
    every: 2500,
    ns: "full",
    async play(p) {
      await p.stage.moment(8000);
      const burst = (name) =>
        Promise.all(
          Array.from({ length: 10 }, (_, i) =>
            p.once("try", "PUT", `/workflows/${p.id}-${name}${i}`, { body: { runbook: "naps" } }),
          ),
        );
      await Promise.all([burst("a"), sleep(150).then(() => burst("b"))]);
    },
  },

  /** A script sets what is already set, as a sync does, and then a new number. Every node is asked for it, paused and cut-off ones too. */
  settings: {
    every: 700,
    ns: "settings",
    async play(p) {
      const name = (p.facts.name = p.draw.pick(Object.keys(SETTINGS)));
      const [path, bodyOf, from] = SETTINGS[name];
      await p.stage.moment(p.draw.pick([0, 5000, 5000]));
      await sleep(80);
      const [numbers, set] = [
        (p.stage.numbers ??= {}),
        (number, node) =>
          p.once("set", "PUT", path, { body: bodyOf(number), node, any: true, timeoutMs: 6000, note: { number } }),
      ];
      if (name in numbers)
        await Promise.all(
          p.stage.cluster.coordinators
            .filter((node) => node.child && !node.paused)
            .map((node) => set(numbers[name], node)),
        );
      await set((numbers[name] = p.index));
      await Promise.race([
        sleep(300),
        Promise.all(
          p.stage.cluster.coordinators.map((node) => p.once("read", "GET", from, { node, timeoutMs: 20_000 })),
        ),
      ]);
      sleep(5000).then(() => p.once("read", "GET", from));
    },
  },

  /** The command line tries a paused coordinator first. Then somebody else sets the opposite. */
  stale: {
    every: 200,
    ns: "settings",
    async play(p) {
      const { cluster } = p.stage;
      const asleep = cluster.coordinators.find((node) => node.paused && node.forLong);
      if (!asleep) return false;
      if (
        (
          await p.command(
            "release",
            ["release", "tool", "keep"],
            [asleep, ...cluster.coordinators.filter((node) => node !== asleep)].map(({ api }) => api),
          )
        ).code
      )
        return true;
      await p.once("hold", "PUT", "/tools/keep/hold", { body: { reason: "the later word" } });
      while (asleep.paused) await sleep(200);
      await sleep(6000);
      return p.ask("read", "GET", "/controls");
    },
  },

  tables: {
    every: 2500,
    async play(p) {
      const rules = Object.keys(TABLES).filter((rule) => TABLES[rule].rows);
      const { runbook, input = "{}" } = TABLES[(p.facts.rule = rules[p.index % rules.length])];
      await p.ask("submit", "PUT", `/workflows/${p.id}`, {
        text: `{"runbook":"${runbook}","mode":"${p.draw.pick(["speculative", "serial"])}","input":${input}}`,
      });
      await p.until(p.id, undefined, {
        meanwhile: ({ in_doubt: doubt }) =>
          doubt && p.post("resolve", p.id, { step: doubt.step, attempt: doubt.attempt, outcome: "not_applied" }),
      });
    },
  },

  requests: {
    every: 20_000,
    async play(p) {
      for (const [rule, rows] of Object.entries(REQUESTS)) {
        for (const [row, [[method, path, text]]] of Object.entries(rows))
          await p.once("row", method, path.replace("ID", `${p.id}-${p.log.length}`), { text, note: { rule, row } });
      }
      await p.once("barred", "PUT", "/tools/another", {
        ns: "walled",
        body: { effect: "read", url: urlOf(p.stage.options.port, "/echo/0", "barred") },
      });
      await p.submit(p.id, "outside", {}, { ns: "walled" });
      await p.end(p.id, { ns: "walled" });
    },
  },

  /** Chains of steady reads, in each mode, and now and then a burst of them. */
  chains: {
    every: 100,
    lanes: 2,
    async play(p) {
      const ids = p.index % 50 === 49 ? Array.from({ length: 15 }, (_, i) => `${p.id}-${i}`) : [p.id];
      const [runbook, mode] =
        ids.length > 1
          ? ["deep", "speculative"]
          : p.draw.pick([
              ["deep", "speculative"],
              ["deep", "speculative"],
              ["deep", "serial"],
              ["secretive", "speculative"],
            ]);
      await Promise.all(
        ids.map((id) => p.submit(id, runbook, { svc: p.draw.pick(["cart", "auth"]) }, { mode }).then(() => p.end(id))),
      );
    },
  },

  /** An alert that was pending fires, with the same labels or with others. */
  pending: {
    every: PENDING_MS,
    lanes: 2,
    async play(p) {
      const slot = Math.floor(Date.now() / PENDING_MS);
      await sleep((slot + 2) * PENDING_MS - Date.now());
      p.facts.labels = { ...pendingAlert(slot).labels, ...(p.draw() < 0.4 && { svc: "auth" }) };
      const { json } = await p.ask("alert", "POST", "/alertmanager", {
        body: delivery(`${p.index + 1}a`, iso(0), p.facts.labels),
      });
      if (json?.alerts?.[0].workflow) await p.end(json.alerts[0].workflow);
    },
  },

  /** Workflows that stand still are listed by every filter, a few to a page. Then a preview is acted on, after another has begun to fit. */
  lists: {
    every: 3000,
    ns: "lists",
    async play(p) {
      const kinds = ["asks", "asks", "sleeps", "sleeps", "quick", "quick", "fails", "doubts", "doubts"];
      const still = async (runbook, i) => {
        await p.submit(`${p.id}-${i}`, runbook, { plans: { w: runbook === "doubts" ? "lost" : "" } });
        return p.until(`${p.id}-${i}`, ({ status }) => status !== "running" && runbook !== "quick");
      };
      const states = (p.facts.states = await Promise.all(kinds.map(still)));
      if (!states.every(({ id }) => id)) return;
      const starts = states.map((state) => state.started_at).sort((a, b) => Date.parse(a) - Date.parse(b));
      for (const filter of [
        {},
        { status: "waiting" },
        { status: "in_doubt" },
        { status: "completed" },
        { runbook: "asks" },
        { until: starts[5] },
        { status: "failed", runbook: "quick" },
      ]) {
        let cursor;
        do
          cursor = (
            await p.ask(
              "list",
              "GET",
              `/workflows?${new URLSearchParams({ ...filter, since: starts[0], limit: p.draw.pick([1, 2, 3, 50]), ...(cursor && { cursor }) })}`,
              { note: { filter } },
            )
          ).json?.next;
        while (cursor && !p.stopped);
      }
      const [verb, filter, more] = p.draw.pick([
        ["cancel", { status: "waiting" }],
        ["cancel", { runbook: "sleeps" }],
        ["resolve", { runbook: "doubts" }, { outcome: "applied", output: { bulk: true } }],
      ]);
      const { json } = await p.ask("preview", "POST", `/bulk/${verb}`, {
        body: { ...filter, since: starts[0] },
        note: { filter },
      });
      await still(verb === "cancel" ? "sleeps" : "doubts", kinds.length);
      await p.ask("bulk", "POST", `/bulk/${verb}`, { body: { workflows: json?.workflows ?? [], ...more } });
      const all = [...kinds, "one more"].map((_, i) => `${p.id}-${i}`);
      for (const id of all) await p.ask("after", "GET", `/workflows/${id}`);
      await Promise.all(all.map((id) => p.post("cancel", id).then(() => p.end(id))));
    },
  },

  /** A tenant's admin tries to get a write past the hold of the cluster's admin. */
  tenant: {
    every: 10_000,
    ns: "tenant",
    async play(p) {
      const [name, { port }] = [`t${p.index}`, p.stage.options];
      const token = (await p.once("token", "POST", "/tokens", { body: { name: p.id, role: "admin" } })).json?.token;
      if (!token) return;
      await p.ask("define", "PUT", `/tools/${name}`, { body: writeTool(port) });
      await p.ask("define", "PUT", `/runbooks/${name}`, { body: { steps: [write("w", name)] } });
      const level = (p.facts.level = `/${p.index % 2 ? "runbooks" : "tools"}/${name}`);
      await p.ask("hold", "PUT", `${level}/hold`, { body: { reason: "stop" } });
      await p.ask("guessing", "PUT", `${level}/guessing`, { body: { enabled: false } });
      for (const [method, path, body] of [
        ["DELETE", `${level}/hold`],
        ["PUT", `${level}/hold`, { reason: "mine" }],
        ["DELETE", `${level}/guessing`],
        ["PUT", `${level}/guessing`, { enabled: true }],
        ["DELETE", level],
        ["PUT", "/quota", { max_live: 5 }],
        ["PUT", "/hosts", { allow: ["*"] }],
        ["DELETE", "/v1/cluster/hold"],
        ["PUT", "/v1/namespaces/ops/hold", { reason: "theirs" }],
      ])
        await p.once("undo", method, path, { body, token });
      await p.once("as a read", "PUT", `/tools/${name}`, {
        body: { effect: "read", url: urlOf(port, "/echo/0") },
        token,
      });
      await p.submit(p.id, name, {}, { token });
      await p.until(p.id, isHeld);
      await p.post("cancel", p.id);
      await p.end(p.id);
    },
  },

  /** A deletion races with a submission. */
  deleted: {
    every: 3000,
    async play(p) {
      p.ns = p.id;
      await p.ask("create", "PUT", "", { body: {} });
      await p.ask("define", "PUT", "/runbooks/sleeps", { body: { steps: [{ id: "z", wait: "1h" }] } });
      await p.stage.moment(3000);
      const [, { status }] = await Promise.all([
        p.ask("race", "DELETE", ""),
        sleep(p.draw.between(0, 1) ** 2 * 300).then(() => p.submit("one", "sleeps")),
      ]);
      if (status < 300) await p.post("cancel", "one");
      await p.ask("delete", "DELETE", "");
      await p.ask("again", "PUT", "", { body: {} });
    },
  },

  /** Asks a node that is well, and waits for as long as it takes. */
  patient: {
    every: 150,
    lanes: 3,
    async play(p) {
      await (p.index % 2
        ? p.once("probe", "GET", "/workflows/nobody", { timeoutMs: 20_000 })
        : p.once("probe", "PUT", `/workflows/${p.id}`, { body: { runbook: "quick" }, timeoutMs: 20_000 }));
    },
  },

  /** The first address is always dead. */
  commands: {
    every: 45_000,
    async play(p) {
      const {
        cluster,
        options: { port },
      } = p.stage;
      const [dir, addresses] = [
        join(cluster.dir, "files", p.id),
        () => [urlOf(port, "", "dead"), ...cluster.coordinators.map(({ api }) => api)],
      ];
      mkdirSync(dir, { recursive: true });
      const files = {
        tool: { kind: "tool", name: p.id, ...writeTool(port) },
        good: { kind: "runbook", name: p.id, steps: [write("w", p.id)] },
        bad: { kind: "runbook", name: "bad", steps: [{ id: "a", tool: p.id, args: { v: cel("steps.nothing") } }] },
      };
      const [tool, good, bad] = Object.entries(files).map(([name, document]) => {
        writeFileSync(join(dir, `${name}.json`), JSON.stringify(document));
        return join(dir, `${name}.json`);
      });
      await p.command("files 0", ["validate", tool, good]);
      await p.command("files 1", ["validate", tool, bad]);
      await p.command("files 1", ["apply", tool, good, bad], addresses());
      await p.ask("nothing sent", "GET", `/tools/${p.id}`);
      await p.command("files 0", ["apply", tool, good], addresses());
      await p.ask("as a cluster", "PUT", "/runbooks/bad", { body: files.bad });
      for (const [code, runbook] of [
        [0, "page"],
        [3, "fails"],
        [4, "asks"],
        [1, "unknown"],
      ])
        await p.command(
          `exit ${code}`,
          ["run", runbook, `job=${p.id}-${runbook}`, "--id", `${p.id}-${runbook}`],
          addresses(),
        );
      await p.command("exit 2", ["run", "--nonsense"], addresses());
      await p.post("cancel", `${p.id}-asks`);
      for (const runbook of ["page", "fails", "asks"]) await p.end(`${p.id}-${runbook}`);
    },
  },

  /** A backup, often just as a fault falls, while alerts fire. */
  backup: {
    every: 40_000,
    async play(p) {
      const { cluster } = p.stage;
      await p.stage.moment(p.index % 2 ? 15_000 : 0);
      const alerts = [];
      const storm = setInterval(() => {
        const job = `${p.id}-${alerts.length}`;
        if (alerts.length < 200)
          alerts.push(
            p.once("alert", "POST", "/alertmanager", {
              body: delivery(Buffer.from(job).toString("hex"), iso(0), { alertname: "Down", job }),
            }),
          );
      }, 30);
      await sleep(100);
      const node =
        p.stage.any.pick(cluster.coordinators.filter((one) => one.child && !one.paused && !one.cut)) ??
        cluster.coordinators[0];
      const backup = Object.assign(p.facts, { file: join(cluster.dir, `${p.id}.zip`), asked: now() });
      backup.whole = await new Promise((done) =>
        http
          .get(
            `${node.api}/v1/cluster/backup`,
            {
              agent: false,
              headers: { authorization: `Bearer ${cluster.token}` },
              signal: AbortSignal.timeout(90_000),
            },
            (response) => {
              clearInterval(storm);
              pipeline(response, createWriteStream(backup.file)).then(
                () => done(response.statusCode === 200),
                () => done(false),
              );
            },
          )
          .on("error", () => done(false)),
      );
      clearInterval(storm);
      backup.answered = now();
      await Promise.all(alerts);
      p.stage.keepFewBackups();
    },
  },
};

/** A person at a doubt: one who names an old attempt, one who forces, one who goes by a preview, or a careful one. */
async function decide(p, state) {
  const {
    id,
    in_doubt: { step, attempt, args, sender_stopped: stopped },
  } = state;
  const [way, path] = [
    p.draw.pick(["careful", "careful", "careful", "stale", "force", "hasty"]),
    `/workflows/${id}/resolve`,
  ];
  const old = p.log.findLast((entry) => entry.label === "resolve" && entry.status === 200 && entry.wf === id);
  if (way === "stale")
    return old
      ? p.once("stale", "POST", path, { body: old.body, note: { op: old.op } })
      : p.once("stale", "POST", path, {
          body: { step, attempt: attempt + 50, outcome: "applied", output: { stale: true } },
        });
  if (way === "careful" || !args || (await p.stage.tools.applied(args.op))) return p.settle(state);
  return p.once("resolve", "POST", path, {
    body: { step, attempt, outcome: "not_applied", ...(way === "force" && { force: true }) },
    note: { op: args.op, stopped },
  });
}

/** Plays every scene again and again. */
export class Stage {
  plays = [];
  open = new Set();
  /** The scenes that have thrown. They leave their rules with no cases, so they fail the run. */
  broken = new Set();
  #waiting = [];

  constructor(cluster, tools, options) {
    Object.assign(this, { cluster, tools, options, any: random(`${options.seed}/stage`) });
  }

  play(scene, index = 0, ns = undefined) {
    return this.plays[this.plays.push(new Play(this, scene, index, ns)) - 1];
  }

  async define() {
    const p = new Play(this, "define", 0);
    for (const [ns, path, body] of definitions(this.options)) {
      const { status, json } = await p.ask("define", "PUT", path, { ns, body });
      if (status >= 300) throw new Error(`${ns}${path}: ${JSON.stringify(json)}`);
    }
    for (const [scene, { ns, open }] of this.#scenes) await open?.(new Play(this, scene, "first", ns));
  }

  get #scenes() {
    return Object.entries(SCENES).filter(([name]) => this.options.scenes?.split(",").includes(name) ?? true);
  }

  start() {
    for (const [scene, { every, lanes = 1, ns, play }] of this.#scenes) {
      let index = 0;
      Array.from({ length: lanes }, async () => {
        while (!this.draining) {
          const p = this.play(scene, index++, ns);
          this.open.add(p);
          if ((await play(p).catch((error) => this.#broke(p, error))) === false)
            this.plays.splice(this.plays.lastIndexOf(p), 1);
          this.open.delete(p);
          await sleep(every);
        }
      });
    }
  }

  #broke({ scene, id }, error) {
    if (!this.broken.has(scene)) console.log(`The scene ${id} broke: ${error.stack}`);
    this.broken.add(scene);
  }

  strike() {
    this.#waiting.splice(0).forEach((go) => go());
  }
  moment(limitMs) {
    return this.draining ? undefined : Promise.race([new Promise((go) => this.#waiting.push(go)), sleep(limitMs)]);
  }

  get backups() {
    return this.plays.filter(({ facts }) => facts.whole && !facts.deleted);
  }

  /** Backups are large, so only as many stay as will be restored. */
  keepFewBackups() {
    for (const { facts } of this.any.shuffle(this.backups).slice(this.options.restores)) {
      facts.deleted = true;
      writeFileSync(facts.file, "");
    }
  }

  async drain() {
    this.draining = true;
    this.strike();
    for (const began = now(); this.open.size && now() - began < 90_000; ) await sleep(200);
    this.open.forEach((p) => {
      p.abandoned = true;
    });
    await sleep(1500);
    for (const [scene, { ns, close }] of this.#scenes) {
      if (!close || !this.plays.some((p) => p.scene === scene)) continue;
      const p = this.play(scene, "last", ns);
      const patience = setTimeout(() => Object.assign(p, { abandoned: true }), 60_000);
      await close(p);
      clearTimeout(patience);
    }
  }

  /** A last look at every workflow that was shown, or that called a tool. */
  async readAll() {
    const [p, names] = [
      this.play("last"),
      [
        ...new Set(
          this.plays.flatMap(({ scene, log }) =>
            scene === "deleted"
              ? []
              : log.flatMap(({ json, label, ns, wf }) =>
                  label === "try"
                    ? `${ns}/${wf}`
                    : json?.steps && json.started_at
                      ? `${json.namespace}/${json.id}`
                      : [],
                ),
          ),
        ),
      ],
    ];
    const timer = setTimeout(() => {
      this.stopped = true;
    }, 60_000);
    await Promise.all(
      Array.from({ length: 16 }, async () => {
        for (let name; (name = names.pop()) && !this.stopped; )
          await p.get(name.split("/")[1], { ns: name.split("/")[0] });
      }),
    );
    clearTimeout(timer);
  }
}
