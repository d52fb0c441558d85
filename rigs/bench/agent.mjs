// Times two agent loops as a `repeat` and written out, and a third with and without a draft model. Each runs with and
// without guesses, against a scripted model.
// Usage: node rigs/bench/agent.mjs DIRECTORY [SEED] [WORKFLOWS]   on a new local cluster

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const [directory, seed = "1", count = 300] = process.argv.slice(2);
const { token, nodes } = JSON.parse(readFileSync(`${directory}/cluster.json`, "utf8"));
const root = new URL("../..", import.meta.url).pathname;
const [SERVICES, GAP_MS] = [20, 300];
const cel = (source) => `\${{ ${source} }}`;
const times = (n, make) => Array.from({ length: n }, (_, i) => make(i));
const draw = (...about) => createHash("sha1").update([seed, ...about].join("/")).digest().readUInt32BE() / 2 ** 32;

/** It keeps its service's plan 85% of the time, and never words a thought twice alike. */
function think(workflow, service, round) {
  const plan = draw(workflow, round) < 0.85 ? draw(service, round) : draw(workflow, round, "whim");
  const next = round >= 3 && plan < 0.5 ? "stop" : Math.floor(plan * 10) % 2 ? "metrics" : "logs";
  return { next, query: `${service}/${Math.floor(plan * 6)}`, thought: `${workflow}/${round}`, finding: `in ${round}` };
}

/** Its usual look has odds of 55%. A draft agrees seven times in ten, and otherwise picks another. */
function diagnose(workflow, round, isDraft) {
  const looks = round < 4 ? ["errors", "latency", "memory", "logs"] : ["stop"];
  const rank = [0.55, 0.75, 0.9, 1].findIndex((share) => draw(workflow, round) < share);
  const slip = isDraft && draw(workflow, round, "errs") >= 0.7 ? 1 + Math.floor(3 * draw(workflow, round, "how")) : 0;
  return { reasoning: `${workflow}/${round}/${isDraft}`, next: looks[(round + rank + slip) % looks.length] };
}

/** A call's time follows from its workflow and step, so every variant meets the same ones. */
async function serve(request, response) {
  const body = await text(request);
  const url = new URL(request.url, "http://tools");
  const workflow = request.headers["forkline-workflow"];
  const round = Number(/\d+/.exec(request.headers["forkline-step"]) ?? 0);
  const isDraft = body.includes("your-small-model");
  const choice = () =>
    body.includes("latency") ? diagnose(workflow, round, isDraft) : think(workflow, /svc\d+/.exec(body)[0], round);
  const answers = {
    "/v1/chat/completions": () => ({ choices: [{ message: { content: JSON.stringify(choice()) } }] }),
    "/api/v1/query": () => ({ data: { result: [new URLSearchParams(body).get("query")] } }),
    "/loki/api/v1/query_range": () => ({ data: { result: [{ values: [["0", url.searchParams.get("query")]] }] } }),
    "/decide": () => think(workflow, JSON.parse(body).service, round),
    "/check": () => ({ value: JSON.parse(body).what, at: workflow }),
  };
  const median = /completions|decide/.test(url.pathname) ? 900 : 600;
  await sleep((isDraft ? median / 6 : median) * 3 ** (2 * draw(workflow, round, url.pathname) - 1));
  response.end(JSON.stringify(answers[url.pathname]?.() ?? {}));
}

function investigateWrittenOut() {
  const lines = (i) => `steps.logs${i}.?lines.orValue(null)`;
  const seen = (n) => times(n, (i) => `{'think': steps.think${i}, 'metrics': steps.metrics${i}, 'logs': ${lines(i)}}`);
  const look = (i, id, tool, args) => ({
    id: id + i,
    tool,
    if: `steps.think${i} != null && steps.think${i}.next == '${id}'`,
    args: { query: cel(`steps.think${i}.query`), ...args },
    on_error: "continue",
  });
  const rounds = times(8, (i) => [
    {
      id: `think${i}`,
      tool: "model",
      if: i === 0 || `steps.think${i - 1} != null && steps.think${i - 1}.next != 'stop'`,
      args: { task: cel("input.service"), seen: cel(`[${seen(i)}]`) },
    },
    look(i, "metrics", "prometheus"),
    look(i, "logs", "loki", { start: cel("workflow.started_at - duration('15m')"), end: cel("workflow.started_at") }),
  ]);
  const last = times(8, (i) => `steps.think${7 - i} != null ? steps.think${7 - i}.finding : `).join("");
  return [...rounds.flat(), { id: "tell", tool: "slack", args: { text: `${cel("input.service")}: ${cel(`${last}''`)}` } }];
}

/** The shape of the workload `agent`, whose prompts repeat, so that the model's calls are guessed too. */
function narrowRound(id, seen) {
  return [
    { id: `think${id}`, tool: "decide", args: { service: cel("input.service"), seen: cel(seen) } },
    { id: `look${id}`, tool: "check", args: { what: cel(`steps.think${id}.query`) } },
  ];
}

/** Each has its steps, or names an example. */
const VARIANTS = {
  "investigate-blocks": "investigate",
  "investigate-written": investigateWrittenOut(),
  "narrow-blocks": [{ id: "dig", repeat: 4, steps: narrowRound("", "rounds.map(r, [r.think.query, r.look.value])") }],
  "narrow-written": times(4, (n) =>
    narrowRound(n, `[${times(n, (i) => `[steps.think${i}.query, steps.look${i}.value]`)}]`),
  ).flat(),
  "diagnose-drafted": "diagnose",
  "diagnose-undrafted": "diagnose",
};

async function ask(method, path, body) {
  const headers = { authorization: `Bearer ${token}` };
  const answer = await fetch(`${nodes[0].api}/v1/namespaces/${path}`, { method, headers, body: JSON.stringify(body) });
  const value = await answer.json();
  if ([429, 503].includes(answer.status)) return sleep(500).then(() => ask(method, path, body));
  assert(answer.ok, value.detail);
  return value;
}

/** Each has a namespace and a server of its own, so that none learns from another. */
async function define(namespace, steps) {
  const server = createServer(serve).listen(0, "127.0.0.1");
  await once(server, "listening");
  const url = `http://127.0.0.1:${server.address().port}`;
  const documents = [
    ...["tools/model", "tools/prometheus", "tools/loki", "runbooks/investigate", "runbooks/diagnose", "runbooks/recent-logs"].map((file) =>
      readFileSync(`${root}examples/${file}.yaml`, "utf8")
        .replace(/^url: .*/gm, `url: ${url}`)
        .replace(/^ *hint: .*/m, (line) => (namespace.includes("undrafted") ? "" : line)),
    ),
    ...["slack", "decide", "check"].map((name) =>
      JSON.stringify({ kind: "tool", name, effect: name === "slack" ? "write" : "read", url: `${url}/${name}` }),
    ),
    JSON.stringify(Array.isArray(steps) ? { kind: "runbook", name: "other", steps } : null),
  ];
  mkdirSync(`${directory}/config/secrets/${namespace}`, { recursive: true });
  writeFileSync(`${directory}/config/secrets/${namespace}/MODEL_KEY`, "not-a-real-key");
  await ask("PUT", namespace, {});
  execFileSync(`${root}bin/forkline`, ["apply", "--dir", directory, "-n", namespace, "-"], {
    input: documents.join("\n---\n"),
  });
}

async function run({ namespace, steps, mode }, number) {
  const path = `${namespace}/workflows/w${number}`;
  const input = { service: `svc${Math.floor(SERVICES ** draw(number))}` };
  let state = await ask("PUT", path, { runbook: Array.isArray(steps) ? "other" : steps, input, mode });
  while (state.status === "running") state = await ask("GET", `${path}?wait=30s`);
  assert.equal(state.status, "completed", state.error);
  const made = state.steps.filter(({ status }) => status !== "skipped");
  const { wait_ms, discarded } = await ask("GET", `${path}/timeline`);
  const results = made.map(({ args, output }) => [args.seen ?? args.text, output]);
  return { wait: wait_ms / 1000, calls: made.length + discarded.length, results };
}

const rows = Object.entries(VARIANTS).flatMap(([name, steps]) =>
  ["parallel", "speculative"].map((mode) => ({ namespace: `${name}-${mode}-${seed}`, steps, mode })),
);
for (const { namespace, steps } of rows) await define(namespace, steps);
const runs = await Promise.all(
  rows.map((row) => Promise.all(times(Number(count), (n) => sleep(n * GAP_MS).then(() => run(row, n))))),
);
rows.forEach(({ namespace }, at) => {
  const mean = (field) => (runs[at].reduce((sum, each) => sum + each[field], 0) / count).toFixed(2);
  const results = (row) => runs[row].map((each) => each.results);
  assert.deepEqual(results(at), results(at - (at % 4)));
  console.log(`${namespace}: ${mean("wait")} s, ${mean("calls")} calls`);
});
process.exit();
