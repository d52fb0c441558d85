// Runs one group of workloads side by side, with and without guesses, and prints each wait against `parallel` with no opt-in.
// Usage: node rigs/bench/waits.mjs DIRECTORY REPORTS GROUP SEED,... [BENCH OPTION...]   on a running local cluster

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, openSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const LIGHT = ["--share", "0.005", "--warmup", "100", "--measure", "240"];
const SHORT = ["--warmup", "100", "--measure", "240"];

/** Each family's first workload has no opt-in. */
const GROUPS = {
  runbooks: [
    { names: ["triage", "triage-advised", "triage-prepared"], options: [] },
    { names: ["remedy", "remedy-advised", "remedy-prepared"], options: [] },
  ],
  shapes: [
    { names: ["unseen"], options: SHORT },
    { names: ["aftermath"], options: SHORT },
    { names: ["declare", "declare-advised"], options: SHORT },
  ],
  incident: [{ names: ["incident", "incident-prepared"], options: LIGHT }],
  crowds: [
    { names: ["storm-moment", "storm-fresh"], options: LIGHT },
    { names: ["brownout"], options: ["--share", "0.01", "--warmup", "60", "--measure", "180"] },
  ],
};

/** Each run starts three JVMs, which would starve the others if all began at once. */
const GAP_MS = 3_000;

const [directory, reports, group, seedList, ...extra] = process.argv.slice(2);
if (!GROUPS[group] || !seedList) {
  console.error(`Usage: waits.mjs DIRECTORY REPORTS ${Object.keys(GROUPS).join("|")} SEED,... [BENCH OPTION...]`);
  process.exit(2);
}
const forkline = new URL("../../bin/forkline", import.meta.url).pathname;
const runs = GROUPS[group].flatMap(({ names, options }) =>
  names.flatMap((name) => seedList.split(",").map((seed) => ({ name, plain: names[0], seed, options }))),
);

async function bench({ name, seed, options }, place) {
  await sleep(place * GAP_MS);
  const log = openSync(`${reports}/${name}-${seed}.txt`, "w");
  const where = ["--dir", directory, "--namespace", `${name}-${seed}`, "--json", `${reports}/${name}-${seed}.json`];
  const what = [name, "--seed", seed, "--modes", "parallel,speculative", "--together", ...options, ...extra];
  const env = { ...process.env, JAVA_TOOL_OPTIONS: "-XX:TieredStopAtLevel=1 -Xmx512m" };
  const [code] = await once(spawn(forkline, ["bench", ...what, ...where], { env, stdio: ["ignore", log, log] }), "exit");
  if (code !== 0) {
    console.error(`FAILED: see ${reports}/${name}-${seed}.txt`);
    process.exitCode = 1;
  }
}

function measured(name, seed, mode) {
  const { modes } = JSON.parse(readFileSync(`${reports}/${name}-${seed}.json`, "utf8"));
  return modes.find((each) => each.mode === mode).measured;
}

function row({ name, plain, seed }) {
  const base = measured(plain, seed, "parallel");
  const guessed = measured(name, seed, "speculative");
  const both = (figure) => ["p50", "p99"].map((rank) => figure(rank).toFixed(2)).join(" / ");
  const shorter = ({ wait }) => both((rank) => base.wait[rank] / wait[rank]);
  const more = (field) => (guessed[field] / base[field]).toFixed(2);
  return [
    `\`${name}\``,
    seed,
    both((rank) => guessed.wait[rank]),
    shorter(guessed),
    `${more("calls_per_workflow")}; ${more("tool_seconds_per_workflow")}`,
    name === plain ? "" : shorter(measured(name, seed, "parallel")),
    guessed.refusals + base.refusals === 0 ? "" : `${guessed.refusals} against ${base.refusals}`,
  ];
}

mkdirSync(reports, { recursive: true });
await Promise.all(runs.map(bench));
const head = ["Workload", "Seed", "p50 / p99, s", "Times shorter", "Calls; tool time", "`parallel` with the opt-in", "429s"];
for (const cells of [head, head.map(() => "---"), ...runs.map(row)]) {
  console.log(`| ${cells.join(" | ")} |`);
}
