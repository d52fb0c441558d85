#!/usr/bin/env node
// Times the incident workload on a cluster that spans three regions, on one machine, and strikes one of them.
// Every connection between two regions goes through a delay. The clients and the tools are near everyone.
// It needs root and nft: unshare --net node rigs/checker/regions.mjs SCENARIO DIRECTORY [--rate N] [--seed N]
import { execFileSync, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { cpus, networkInterfaces } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

const SCENARIOS = {
  one: "the same nodes in one region, with no delay",
  three: "three regions",
  lose: "east is lost with its workers, and stays away",
  cut: "east is cut off for 30 s",
  outlast: "east is lost, its replicas are rebuilt, a machine in the west reboots, and east returns",
};
const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    rate: { type: "string", default: "6" },
    seed: { type: "string", default: "1" },
    seconds: { type: "string", default: "90" },
    shards: { type: "string", default: "6" },
    forkline: { type: "string", default: fileURLToPath(new URL("../../bin/forkline", import.meta.url)) },
  },
});
const [scenario, directory] = positionals;
if (!SCENARIOS[scenario] || !directory || Object.keys(networkInterfaces()).length > 0) {
  console.error("Run it under `unshare --net`, with a scenario and a new directory.", SCENARIOS);
  process.exit(2);
}

const PORT = 20000;
const WARM_UP_SECONDS = 30;
const WINDOW_SECONDS = 15;
const REGIONS = ["witness", "east", "west"];
const COORDINATORS = ["witness", "east", "east", "east", "west", "west", "west"];
const WORKERS = ["east", "east", "west", "west"];
const roundTripMs = (from, to) => ([from, to].includes("witness") ? 80 : 20);
const groupOf = (region) => 61000 + REGIONS.indexOf(region);
const run = (...words) => execFileSync(words[0], words.slice(1), { encoding: "utf8" });

let cutOff = null;
const heldBack = [];

/** Passes each chunk on late, and in order. A cut holds them back, as TCP would until it heals. */
function carry(from, to, regions) {
  const later = (action) =>
    setTimeout(() => (regions.includes(cutOff) ? heldBack.push(action) : action()), roundTripMs(...regions) / 2);
  from.on("data", (chunk) => later(() => to.write(chunk)));
  from.on("error", () => {});
  from.on("close", () => later(() => to.destroySoon()));
}

function heal() {
  cutOff = null;
  for (const action of heldBack.splice(0)) action();
}

/** A node's Unix group tells the kernel its region, which then picks the proxy by its address. */
function delayLinks() {
  const rules = [];
  for (const [number, to] of COORDINATORS.entries()) {
    for (const from of REGIONS.filter((region) => region !== to)) {
      const host = `127.0.1.${REGIONS.indexOf(from) + 1}`;
      for (const port of [PORT + 3 * number + 1, PORT + 3 * number + 2]) {
        rules.push(`meta skgid ${groupOf(from)} tcp dport ${port} dnat to ${host};`);
        net
          .createServer({ noDelay: true }, (near) => {
            const far = net.connect({ host: "127.0.0.1", port, noDelay: true });
            carry(near, far, [from, to]);
            carry(far, near, [from, to]);
          })
          .listen(port, host);
      }
    }
  }
  run("nft", `table ip delay { chain out { type nat hook output priority -100; ${rules.join(" ")} }; }`);
}

function start(node) {
  const log = fs.openSync(`${directory}/logs/${node.id}.log`, "a");
  node.process = spawn(node.command[0], node.command.slice(1), {
    gid: groupOf(node.region),
    stdio: ["ignore", log, log],
  });
}

/** A machine that loses power loses its marks too. */
function cutPower(node) {
  node.process.kill("SIGKILL");
  if (node.data) {
    const marks = `/dev/shm/forkline-${process.getuid()}`;
    const own = createHash("sha256").update(`${node.data}/replication`).digest("hex");
    for (const file of fs.readdirSync(marks).filter((name) => name.endsWith(own))) fs.rmSync(`${marks}/${file}`);
  }
}

function found() {
  run("ip", "link", "set", "lo", "up");
  const shape = ["--coordinators", COORDINATORS.length, "--workers", WORKERS.length, "--shards", options.shards];
  run(options.forkline, "up", "--dir", directory, "--port", PORT, "--replicas", 5, ...shape);
  run(options.forkline, "down", "--dir", directory);
  const cluster = JSON.parse(fs.readFileSync(`${directory}/cluster.json`, "utf8"));
  for (const node of cluster.nodes) {
    node.region = (node.api ? COORDINATORS : WORKERS)[node.id.slice(1)];
    const duties = `witness: ${node.region === "witness"}\nreplace_after: ${scenario === "outlast" ? "15s" : "5m"}\n`;
    if (scenario !== "one") {
      fs.appendFileSync(`${directory}/config/${node.id}.yaml`, `region: ${node.region}\n${node.api ? duties : ""}`);
    }
  }
  return cluster;
}

const { token, nodes } = found();
const apis = nodes.filter((node) => node.api && node.region !== "witness").map((node) => node.api);
const east = nodes.filter((node) => node.region === "east");
process.on("exit", () => nodes.filter((node) => node.process).forEach(cutPower));
process.on("SIGTERM", () => process.exit(1));

async function ask(api, method, path, body) {
  const headers = { Authorization: `Bearer ${token}` };
  const signal = AbortSignal.timeout(8000);
  const answer = await fetch(api + path, { method, headers, body: body && JSON.stringify(body), signal });
  const json = await answer.json();
  if (!answer.ok) throw new Error(`${path} got ${answer.status}`);
  return json;
}

async function insist(attempt) {
  for (;;) {
    const result = await attempt().catch(() => null);
    if (result) return result;
    await sleep(200);
  }
}

const until = (holds) => insist(async () => holds(await ask(apis.at(-1), "GET", "/v1/cluster")));
const isWhole = (status) => status.balanced && status.coordinators.every(({ state }) => state === "ready");

/** Five submissions a second, each to every coordinator. Returns the slowest since it was last asked. */
async function stopwatch() {
  const home = "/v1/namespaces/stopwatch";
  await insist(() => ask(apis[0], "PUT", home, {}));
  await insist(() => ask(apis[0], "PUT", `${home}/runbooks/tick`, { steps: [{ id: "nothing", wait: "1ms" }] }));
  let slowest = 0;
  setInterval(async () => {
    const began = Date.now();
    let done = false;
    const submit = (api) => async () => done || ask(api, "PUT", `${home}/workflows/${began}`, { runbook: "tick" });
    await Promise.any(apis.map((api) => insist(submit(api))));
    done = true;
    slowest = Math.max(slowest, Date.now() - began);
  }, 200);
  return () => {
    const seconds = slowest / 1000;
    slowest = 0;
    return seconds;
  };
}

async function strike(note) {
  if (scenario === "one" || scenario === "three") return;
  await sleep(WINDOW_SECONDS * 1000);
  cutOff = "east";
  if (scenario !== "cut") east.forEach(cutPower);
  note("east is gone");
  if (scenario === "cut") {
    await sleep(30_000);
    heal();
    note("east is back");
  } else if (scenario === "outlast") {
    const inEast = (id) => east.some((node) => node.id === id);
    await until(({ metadata, shards }) =>
      [metadata, ...shards].every(({ moving, replicas }) => !moving && replicas.filter(inEast).length < 2),
    );
    const rebooted = nodes.find((node) => node.region === "west");
    cutPower(rebooted);
    note(`every group has a spare replica, and ${rebooted.id} loses power`);
    await sleep(10_000);
    start(rebooted);
    await insist(() => ask(rebooted.api, "GET", "/readyz"));
    heal();
    east.forEach(start);
    note(`${rebooted.id} is ready, and east starts`);
    await until((status) => isWhole(status) && status.survives_loss_of.length === REGIONS.length);
    note("any region may be lost again");
  }
}

/** The ticks of the cores that this process may use. A figure from full cores is void. */
function ticks() {
  const mask = BigInt(
    `0x${fs
      .readFileSync("/proc/self/status", "utf8")
      .match(/Cpus_allowed:\s*(\S+)/)[1]
      .replaceAll(",", "")}`,
  );
  const own = cpus().filter((_, number) => (mask >> BigInt(number)) & 1n);
  const sum = (part) => own.reduce((total, { times }) => total + part(times), 0);
  return { idle: sum(({ idle }) => idle), all: sum((times) => Object.values(times).reduce((a, b) => a + b)) };
}

function report(startedAt) {
  const workflows = fs.readFileSync(`${directory}/trace.jsonl`, "utf8").trim().split("\n").map(JSON.parse);
  const secondOf = ({ due }) => (due / 1000 - startedAt) / 1000 - WARM_UP_SECONDS;
  const line = (from, to) => {
    const some = workflows.filter((it) => secondOf(it) >= from && secondOf(it) < to);
    const waits = some.map(({ due, ended }) => (ended - due) / 1e6).sort((a, b) => a - b);
    const at = (share) => waits[Math.floor(share * waits.length)]?.toFixed(2);
    const doubts = some.filter(({ doubted }) => doubted).length;
    return `Due from ${from} to ${to} s: ${some.length} workflows, p50 ${at(0.5)} s, p99 ${at(0.99)} s, ${doubts} doubted`;
  };
  for (let from = 0; from < options.seconds; from += WINDOW_SECONDS) console.log(line(from, from + WINDOW_SECONDS));
  console.log(line(0, Number(options.seconds)));
}

if (scenario !== "one") delayLinks();
nodes.forEach(start);
await until((status) => isWhole(status) && status.workers.length === WORKERS.length);
const slowest = await stopwatch();
const bench = spawn(
  options.forkline,
  [
    ...["bench", "incident", "--modes=speculative", "--settle", `--api=${apis}`],
    ...[`--rate=${options.rate}`, `--seed=${options.seed}`, `--warmup=${WARM_UP_SECONDS}`],
    ...[`--measure=${options.seconds}`, `--trace=${directory}/trace.jsonl`],
  ],
  { stdio: ["ignore", "inherit", "pipe"], env: { ...process.env, FORKLINE_TOKEN: token } },
);
process.on("exit", () => bench.kill());
const ended = once(bench, "exit");
bench.stderr.pipe(process.stderr);
const startedAt = await new Promise((resolve, reject) => {
  bench.stderr.on("data", (text) => text.includes("speculative: 0 of") && resolve(Date.now()));
  ended.then(() => reject(new Error("The load never began.")));
});
await sleep(WARM_UP_SECONDS * 1000);
slowest();
const note = (what) => {
  const second = (Date.now() - startedAt) / 1000 - WARM_UP_SECONDS;
  console.log(`At ${second.toFixed(1)} s: ${what}. The slowest submission before took ${slowest()} s.`);
};
const before = ticks();
const measured = sleep(options.seconds * 1000).then(ticks);
await strike(note);
const [status] = await ended;
note("the load has ended");
report(startedAt);
const after = await measured;
console.log(`The cores were ${Math.round(100 - (100 * (after.idle - before.idle)) / (after.all - before.all))}% busy.`);
process.exit(status ?? 1);
