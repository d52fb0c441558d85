// Times the operator's wait on many workloads at once. Each group gets a new cluster, on four cores of its own.
// Usage: node rigs/bench/waits.mjs REPORTS SEED [--launcher FILE] [--groups A,B] [--first-core N] [--port P]
//                                  [--warmup S] [--measure S]
// It needs Linux. With --launcher the clusters are another release's, and the load is still this checkout's.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, openSync, readFileSync, rmSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { busySince, ticks } from "./cores.mjs";

const forkline = new URL("../../bin/forkline", import.meta.url).pathname;
const { values: given, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    launcher: { type: "string", default: forkline },
    groups: { type: "string" },
    "first-core": { type: "string", default: "0" },
    port: { type: "string", default: "24000" },
    warmup: { type: "string", default: "170" },
    measure: { type: "string", default: "190" },
  },
});
const [reports, firstSeed] = positionals;
const [warmup, measure] = [Number(given.warmup), Number(given.measure)];

const CORES = 4;
/** Seconds for a group's generators and tools to start, before the first arrival. */
const READY = 35;

const ALL = { modes: "serial,parallel,speculative" };
/** One alert in 6.5 s would take hours, so these run ten times as fast, on three seeds. */
const QUIET = { rate: 0.155, scale: 0.1, seeds: 3 };
const against = (row) => ({ modes: "speculative", against: row });
const byGet = (...tools) => tools.flatMap((tool) => ["--set", `tools.${tool}.get=true`]);
const INCIDENT_GETS = byGet("logs", "check", "metrics", "config");
const TRIAGE_GETS = [...INCIDENT_GETS, ...byGet("heavy", "kube", "traces", "model")];
/** The first seconds of a new namespace and new tools, once the nodes' own code is compiled. */
const cold = (seconds) => ({ after: Math.max(0, warmup + measure - seconds), warmup: 0, measure: seconds });

/** A row's workload is its name up to a colon. `against` names the row whose `parallel` run is its baseline. */
const GROUPS = {
  incident: { incident: { ...ALL, rate: 30 } },
  chain: { chain: { ...ALL, rate: 30 } },
  quiet: { "triage:q": QUIET, "incident:q": QUIET, "agent-drafted:q": { ...QUIET, seeds: 2 } },
  "quiet-get": {
    "remedy:q": QUIET,
    "triage:q-get": { ...QUIET, ...against("triage:q"), options: TRIAGE_GETS },
    "incident:q-get": { ...QUIET, ...against("incident:q"), options: INCIDENT_GETS },
  },
  steady: {
    triage: { ...ALL, rate: 5 },
    "triage:get": { ...against("triage"), rate: 5, options: TRIAGE_GETS },
    "incident:5": { rate: 5 },
    "incident:get": { ...against("incident:5"), rate: 5, options: INCIDENT_GETS },
    remedy: { rate: 5 },
  },
  "opt-ins": {
    "triage-advised": { ...against("triage"), rate: 5, options: ["--guessing", '{"budget": 4}'] },
    "triage-prepared": { ...against("triage"), rate: 5 },
    "agent-drafted": { rate: 3 },
    aftermath: { rate: 4 },
    "aftermath:x2": { ...cold(80), rate: 4, doubles: true },
  },
  full: {
    storm: { rate: 6 },
    "storm:cold": { ...cold(75), rate: 6 },
    outage: { rate: 6 },
    "outage:cold": { ...cold(75), rate: 6 },
    noise: { rate: 6 },
  },
  small: {
    small: cold(300),
    crowd: cold(180),
    overflow: cold(180),
    drops: cold(180),
    rush: cold(135),
  },
};

const chosen = given.groups?.split(",") ?? Object.keys(GROUPS);
if (!firstSeed || chosen.some((group) => !GROUPS[group])) {
  console.error(`Usage: waits.mjs REPORTS SEED [--groups ${Object.keys(GROUPS)}]`);
  process.exit(2);
}

function start(cores, name, command, env = {}) {
  const log = openSync(`${reports}/${name}.txt`, "w");
  const options = { env: { ...process.env, ...env }, stdio: ["ignore", log, log] };
  return spawn("taskset", ["-c", cores.join(), ...command.map(String)], options);
}

/** Scores of generators and tools run at once, and neither their compilers nor their heaps may crowd out the nodes. */
const SMALL_JVM = { _JAVA_OPTIONS: "-XX:TieredStopAtLevel=1 -Xmx1g -Xmn128m" };

async function finish(name, child) {
  const [code] = await once(child, "exit");
  if (code !== 0) {
    console.error(`FAILED: see ${reports}/${name}.txt`);
    process.exitCode = 1;
  }
}

/** Runs one generator, and gives each of its modes' reports with the waits that it measured. */
async function bench(site, name, row, seed) {
  const { modes = "parallel,speculative", scale = 1, after = 0, prefix = "w", options = [] } = row;
  const file = `${name}-${seed}-${modes}-${prefix}`;
  const command = [
    [forkline, "bench", name.split(":")[0], "--seed", seed, "--modes", modes, "--together", "--patience", 100],
    ["--dir", site.dir, "--namespace", `${name.replace(":", "-")}-${seed}`, "--start-at", site.begins + after],
    ["--time-scale", scale, "--warmup", (row.warmup ?? warmup) / scale, "--measure", (row.measure ?? measure) / scale],
    ["--prefix", prefix, "--json", `${reports}/${file}.json`, "--trace", `${reports}/${file}.trace`],
    row.rate ? ["--rate", row.rate] : [],
    options,
  ];
  await finish(file, start(site.cores, file, command.flat(), SMALL_JVM));
  if (!existsSync(`${reports}/${file}.json`)) return [];
  const trace = readFileSync(`${reports}/${file}.trace`, "utf8").trim().split("\n").map(JSON.parse);
  return JSON.parse(readFileSync(`${reports}/${file}.json`, "utf8")).modes.map((report) => ({
    ...report,
    scale,
    waits: trace
      .filter(({ mode, due, doubted }) => mode === report.mode && due >= report.measured_from * 1e6 && !doubted)
      .map(({ due, ended }) => (ended - due) / 1e6 / scale),
  }));
}

/**
 * The row's load joins as much again, which has long run on the same namespace and tools.
 * Generators that share those must have the same settings, so that load is several short ones in a row.
 */
async function doubled(site, name, row, seed) {
  const port = site.port + 90;
  const tools = start(site.cores, `${name}-tools`, [forkline, "bench", "tools", "--port", port], SMALL_JVM);
  const guessing = { ...row, modes: "speculative", options: ["--tools", `http://127.0.0.1:${port}`] };
  const starts = [3, 2, 1, 0].map((earlier) => row.after - earlier * row.measure).filter((after) => after >= 0);
  await sleep((READY / 3) * 1000);
  const [guessed, base, ...background] = await Promise.all([
    bench(site, name, guessing, seed),
    bench(site, name, { ...row, modes: "parallel" }, seed),
    ...starts.map((after) => bench(site, name, { ...guessing, after, prefix: `b${after}` }, seed)),
  ]);
  tools.kill();
  return [...guessed, ...base, ...background.flat().map((report) => ({ ...report, mode: "background" }))];
}

async function runGroup(group, place) {
  const cores = Array.from({ length: CORES }, (_, i) => Number(given["first-core"]) + place * CORES + i);
  const [dir, port] = [`${reports}/${group}`, Number(given.port) + place * 100];
  await finish(`${group}-up`, start(cores, `${group}-up`, [given.launcher, "up", "--dir", dir, "--port", port]));
  const site = { cores, dir, port, begins: Math.ceil(Date.now() / 1000) + READY };
  const busy = sleep((READY + warmup) * 1000).then(async () => {
    const before = ticks(cores);
    await sleep(measure * 1000);
    return busySince(before, cores);
  });
  const rows = await Promise.all(
    Object.entries(GROUPS[group]).map(async ([name, row]) => {
      const seeds = Array.from({ length: row.seeds ?? 1 }, (_, i) => Number(firstSeed) + i);
      const runs = await Promise.all(seeds.map((seed) => (row.doubles ? doubled : bench)(site, name, row, seed)));
      return { name, against: row.against ?? name, runs: runs.flat() };
    }),
  );
  await finish(`${group}-down`, start(cores, `${group}-down`, [given.launcher, "down", "--dir", dir]));
  if (!process.exitCode) rmSync(dir, { recursive: true });
  return { rows, busy: await busy };
}

const sum = (items, figure) => items.reduce((total, item) => total + figure(item), 0);

/** One mode's figures over all of a row's seeds. */
function pooled(row, mode) {
  const runs = row?.runs.filter((run) => run.mode === mode) ?? [];
  if (runs.length === 0) return undefined;
  const waits = runs.flatMap((run) => run.waits).sort((a, b) => a - b);
  const rank = (share) => waits[Math.ceil(share * waits.length) - 1] ?? Number.NaN;
  const firstWrite = sum(runs, (run) => run.measured.first_write.p50 / run.scale) / runs.length;
  const workflows = sum(runs, (run) => run.measured.workflows);
  return {
    count: waits.length,
    text: `${rank(0.5).toFixed(2)}/${rank(0.99).toFixed(1)}/${firstWrite.toFixed(1)}`,
    calls: sum(runs, (run) => run.measured.calls) / workflows,
    toolTime: sum(runs, (run) => run.measured.tool_seconds) / workflows,
  };
}

function line(row, rows) {
  const [guessed, own, serial] = ["speculative", "parallel", "serial"].map((mode) => pooled(row, mode));
  if (!guessed) return `${row.name} did not run`;
  const base = pooled(
    rows.find(({ name }) => name === row.against),
    "parallel",
  );
  const cost = (other) => other && ["calls", "toolTime"].map((of) => (guessed[of] / other[of]).toFixed(2)).join(";");
  const cells = [row.name, guessed.count, guessed.text, own?.text, cost(base), serial?.text, cost(serial)];
  return cells.filter(Boolean).join(" ");
}

mkdirSync(reports, { recursive: true });
const groups = await Promise.all(chosen.map(runGroup));
const rows = groups.flatMap((group) => group.rows);
const checks = rows.flatMap((row) => row.runs.map((run) => run.checks));
console.log(
  "Row, workflows, then p50/p99/first write in s: with guesses; parallel, and calls;tool time over it; serial, likewise",
);
for (const row of rows) console.log(line(row, rows));
const totals = ["checked", "mismatches", "late", "unchecked", "in_doubt", "in_doubt_after_lost_reply"];
console.log(totals.map((field) => `${field}=${sum(checks, (each) => each[field])}`).join(" "));
console.log(`seed=${firstSeed} busy%=${groups.map((group) => group.busy)}`);
