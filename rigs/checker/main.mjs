#!/usr/bin/env -S node --max-old-space-size=12000
// Deals overlapping faults under load, records what clients and tools saw, and checks the record.
import { spawnSync } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { readActs } from "./audit.mjs";
import { report } from "./check.mjs";
import { Clients } from "./clients.mjs";
import { Cluster } from "./cluster.mjs";
import { doctor } from "./doctor.mjs";
import { EPISODES } from "./episodes.mjs";
import { Dealer } from "./faults.mjs";
import { Clients as NewerClients } from "./newer/clients.mjs";
import { EPILOGUES } from "./ops/epilogues.mjs";
import { SCENES, Stage } from "./ops/scenes.mjs";
import { load, save } from "./records.mjs";
import { startTools } from "./tool-thread.mjs";
import { now, random, sleep, watchLags } from "./util.mjs";
import { hasVolumes } from "./volumes.mjs";

const numbers = {
  port: 14000,
  seed: 1,
  coordinators: 3,
  replicas: 3,
  shards: 24,
  workers: 4,
  rate: 4,
  mixed: 5,
  rounds: 1,
  examples: 3,
  history: 0,
  "replace-after": 0,
  restores: 2,
  rest: 22,
};
const lists = { workloads: "first,newer,ops", epilogues: "majority,days,restore,wiped,deployed" };
const { values } = parseArgs({
  options: {
    ...Object.fromEntries(
      [
        ...Object.keys(numbers),
        ...Object.keys(lists),
        "project",
        "only",
        "scenes",
        "upgrade-from",
        "check",
        "doctor",
      ].map((name) => [name, { type: "string" }]),
    ),
    isolated: { type: "boolean" },
    keep: { type: "boolean" },
    deadly: { type: "boolean" },
  },
});
const options = {
  ...lists,
  ...values,
  ...Object.fromEntries(Object.entries(numbers).map(([name, value]) => [name, Number(values[name] ?? value)])),
};
if (options.check) process.exit(report(load(options.check), options.examples) ? 0 : 1);
if (options.doctor)
  process.exit(
    doctor(
      options.doctor.split(",").map((file) => () => load(file)),
      options.only?.split(","),
    )
      ? 0
      : 1,
  );
if (!options.project) {
  console.error(`usage: main.mjs --project DIR ${Object.entries({ ...numbers, ...lists })
    .map(([name, value]) => `[--${name} ${value}]`)
    .join(" ")}
         [--only 'EPISODE;...'] [--scenes SCENE,...] [--upgrade-from DIR] [--deadly] [--keep]
       main.mjs --check RECORD | --doctor RECORD,... [--only V1,...]\nepisodes: ${Object.keys(EPISODES).join("; ")}\nscenes: ${Object.keys(SCENES).join(", ")}`);
  process.exit(2);
}

// Partitions are dealt only inside a new network namespace. The product is built first, since that may need the network.
if (!options.isolated && spawnSync("unshare", ["-n", "nft", "list", "ruleset"]).status === 0) {
  spawnSync(join(options.project, "bin/forkline"), ["--version"]);
  const again = [
    "-nm",
    "sh",
    "-c",
    'ip link set lo up && exec "$@"',
    "sh",
    process.execPath,
    ...process.execArgv,
    ...process.argv.slice(1),
    "--isolated",
  ];
  process.exit(spawnSync("unshare", again, { stdio: "inherit" }).status ?? 2);
}
if (
  options.isolated &&
  spawnSync("ip", ["-o", "link", "show", "up"], { encoding: "utf8" }).stdout.trim().split("\n").length > 1
)
  throw new Error("--isolated is for the rig itself");
if (!options.isolated) console.log("No partitions: they need root, unshare and nft.");
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit(130));

const scratch = mkdtempSync(join(tmpdir(), "forkline-checker-"));
// A certificate that no worker has reason to trust.
spawnSync(join(options.project, "bin/forkline"), ["certs", "--out", scratch, "tool", "127.0.0.1"]);
const tls = {
  cert: readFileSync(join(scratch, "tool.pem"), "utf8"),
  key: readFileSync(join(scratch, "tool.key"), "utf8"),
};
const [cluster, tools, draw] = [
  new Cluster(options, join(scratch, "cluster")),
  await startTools(options, tls),
  random(options.seed),
];
const [clients, newer, stage] = [
  new Clients(cluster, tools, options),
  new NewerClients(cluster, tools, options),
  new Stage(cluster, tools, options),
];
const dealer = new Dealer(cluster, clients, newer, stage, draw);
const has = (workload) => options.workloads.split(",").includes(workload);
const { facts } = Object.assign(stage.play("start"), { facts: await cluster.up() });
await clients.define();

let [workflows, canaries] = [0, 0];
const lags = watchLags();
const room = () => clients.open.size < 150; // An outage must not pile up work without end.
const timers = [
  setInterval(() => has("first") && room() && clients.workflow(workflows++, options.rate), 1000 / options.rate),
  setInterval(() => room() && clients.canary(canaries++), 200),
  setInterval(() => clients.askStale(), 50),
  setInterval(() => cluster.noteTerms(), 1000),
];
const fits = ({ cuts, disks, volumes, clocks, replaces, deadly, named, coordinators = 0, replicas = 0 }) =>
  !named &&
  (!cuts || options.isolated) &&
  (!volumes || (options.isolated && hasVolumes())) &&
  (!disks || cluster.machines.disks) &&
  (!clocks || cluster.machines.clocks) &&
  (!replaces || options["replace-after"]) &&
  (!deadly || options.deadly) &&
  options.coordinators >= coordinators &&
  options.replicas >= replicas;
const fitting = Object.keys(EPISODES).filter((name) => fits(EPISODES[name]));
const names = () => options.only?.split(";") ?? draw.shuffle(fitting.filter((name) => !EPISODES[name].last));
const lastNames = options.only || !options.rounds ? [] : fitting.filter((name) => EPISODES[name].last);
const isSkipped = (name) => existsSync(join(scratch, `skip-${name}`));
const episodes = [];
const rest = async (name) =>
  episodes.push({ name, began: now(), healed: await sleep(options.rest * 1000).then(now), settled: now() });

/** Says whether the cluster came out of it well. */
async function deal(name) {
  const { metadata } = (await cluster.status()) ?? {};
  const rank = ({ id }) => (id === metadata?.leader ? 0 : metadata?.replicas.includes(id) ? 1 : 2);
  const episode = (dealer.episode = {
    name,
    workers: EPISODES[name].workers,
    minor: EPISODES[name].minor,
    survives: EPISODES[name].survives,
    began: now(),
  });
  episodes.push(episode);
  try {
    await EPISODES[name].deal(
      dealer,
      draw.shuffle(cluster.coordinators).sort((a, b) => rank(a) - rank(b)),
      draw.shuffle(cluster.workers),
    );
    episode.healed = now();
    if (!(await cluster.settle()))
      throw new Error("the cluster was not ready and balanced two minutes after the faults had healed");
  } catch (error) {
    Object.assign(episode, { stuck: error.message, status: await cluster.status() });
  }
  episode.settled = now();
  console.log(
    `${(episode.began / 1000).toFixed(0).padStart(5)} s  ${name}${episode.stuck ? `: ${episode.stuck}` : ""}`,
  );
  await sleep(3000);
  return !episode.stuck;
}

// The first release knows only the first workload.
if (options["upgrade-from"]) await sleep(15_000).then(() => deal("upgrade"));
await Promise.all([has("newer") && newer.define(), has("ops") && stage.define()]);
if (has("newer")) newer.start(options.mixed);
if (has("ops")) stage.start();
await Promise.all([sleep(15_000), cluster.tryStrangers().then((more) => Object.assign(facts, more))]);
await rest("no fault");
for (const name of [...Array.from({ length: options.rounds }, names).flat(), ...lastNames])
  if (existsSync(join(scratch, "enough")) || !(isSkipped(name) || (await deal(name)))) break;

await sleep(12_000);
await rest("no fault, at the end");
// One tool is wanted only in bursts, and it takes one to show that its limit has come back.
for (const { began } = episodes.at(-1); newer.lastBurst < began && now() - began < 60_000; ) await sleep(200);
timers.forEach(clearInterval);
const drained = Promise.all([has("newer") && newer.drain(), stage.drain()]);
clients.draining = true;
clients.strike();
for (const began = now(); clients.open.size && now() - began < 90_000; ) await sleep(200);
clients.stopped = true;
await drained;
await sleep(2000);
const called = await tools.record();
const ids = [
  ...new Set(
    [...clients.tries.map((entry) => entry.state?.id), ...called.first.map((call) => call.wf)].filter(Boolean),
  ),
];
const lastReads = now();
let lastAnswer = lastReads;
await Promise.all(
  Array.from({ length: 16 }, async () => {
    for (let id; (id = ids.pop()) && now() - lastAnswer < 30_000; ) {
      for (const node of cluster.coordinators)
        if ([200, 410].includes((await clients.once("get", id, { node })).status)) lastAnswer = now();
    }
  }),
);
await newer.readAll(called.newer);
await stage.readAll();
const [seen, spans] = [await tools.record(), structuredClone(cluster.spans)];

const record = {
  options: { ...options, project: undefined },
  epoch: Date.now() - now(),
  lags,
  toolLags: seen.lags,
  spans,
  terms: cluster.terms,
  lastReads,
  episodes,
  faults: dealer.log,
  crashes: cluster.crashes,
  calls: seen.first,
  tries: clients.tries,
  events: clients.events,
  acts: await readActs(cluster),
  canaries: clients.canaries,
  newer: { calls: seen.newer, tries: newer.tries, events: newer.events, controls: newer.controls },
  ops: { calls: seen.ops, plays: stage.plays },
};
const over = now();
let whole = !stage.broken.size;
save(join(scratch, "record-before-epilogues.json"), { ...record, later: [] });
for (const name of options.epilogues
  .split(",")
  .filter(
    (one) =>
      EPILOGUES[one] &&
      has("ops") &&
      (one !== "days" || (cluster.machines.clocks && !episodes.some(({ stuck }) => stuck))),
  )) {
  if (isSkipped(name)) continue;
  console.log(`${(now() / 1000).toFixed(0).padStart(5)} s  epilogue: ${name}`);
  stage.stopped = false;
  const patience = setTimeout(() => {
    stage.stopped = true;
  }, 300_000);
  await EPILOGUES[name](stage, record).catch((error) => {
    console.log(`It broke: ${error.stack}`);
    whole = false;
  });
  clearTimeout(patience);
}
await Promise.all(cluster.nodes.map((node) => cluster.stop(node)));
const { lags: _, ...later } = await tools.record();
record.later = Object.values(later)
  .flat()
  .filter(({ arrived }) => arrived > over)
  .sort((a, b) => a.arrived - b.arrived);
save(join(scratch, "record.json"), record);
const ok = report(load(join(scratch, "record.json")), options.examples) && whole;
if (ok && !options.keep) rmSync(scratch, { recursive: true });
else console.log(`The record, logs and data are in ${scratch}`);
process.exit(ok ? 0 : 1);
