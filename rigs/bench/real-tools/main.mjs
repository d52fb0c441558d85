// Times four runbooks by run number, on a real Prometheus and Kubernetes behind proxies that delay each read.
// Usage: node rigs/bench/real-tools/main.mjs DIRECTORY SEED [PORT]   on a new local cluster, after .ci/install

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "../api.mjs";
import { documents, RUNBOOKS } from "./runbooks.mjs";
import { SERVICES, startServers } from "./servers.mjs";

const [directory, seed, port = 24900] = process.argv.slice(2);
const api = connect(directory);
const [RUNS, TRIALS] = [14, 4];
const SPANS = [[1], [2], [4, 5, 6], [9, 10, 11], [12, 13, 14]];
const VARIANTS = {
  serial: { mode: "serial" },
  "parallel-uncached": { mode: "parallel", declared: { uncached: true } },
  default: { mode: "speculative" },
  uncached: { mode: "speculative", declared: { uncached: true } },
};

const draw = (...about) =>
  createHash("sha1")
    .update([seed, ...about].join("/"))
    .digest()
    .readUInt32BE() /
  2 ** 32;

/** From 0.3 to 3 s. All attempts at a step share three quarters of the variance, and every variant meets the same. */
function delayMs(trial, step, attempt) {
  const [fixed, own] = [Math.sqrt(3), 1];
  return 300 * 10 ** ((fixed * draw(trial, step) + own * draw(trial, step, attempt)) / (fixed + own));
}

async function listen(handler) {
  const server = http.createServer(handler);
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

const servers = await startServers(
  new URL("../../../target/servers/kubernetes/bin", import.meta.url).pathname,
  Number(port),
);

/** A new namespace with addresses of its own. The runbooks run side by side, and each takes the services in turn. */
async function runTrial(variant, trial) {
  const result = { seconds: [], pages: [], calls: 0, toolMs: 0 };
  const attempts = new Map();
  const proxy = (client, target) => async (request, response) => {
    const step = `${request.headers["forkline-workflow"]}/${request.headers["forkline-step"]}`;
    attempts.set(step, (attempts.get(step) ?? 0) + 1);
    const delay = delayMs(trial, step, attempts.get(step));
    result.calls++;
    result.toolMs += delay;
    await sleep(delay);
    const options = { ...target, path: request.url, headers: { ...request.headers, ...target.headers } };
    const [reply] = await once(client.get(options), "response");
    reply.pipe(response.writeHead(reply.statusCode, reply.headers));
  };
  const urls = {
    prometheus: await listen(proxy(http, servers.prometheus)),
    kubernetes: await listen(proxy(https, servers.kubernetes)),
    pager: await listen(async (request, response) => {
      result.pages.push(`${request.headers["forkline-workflow"]} ${await text(request)}`);
      await sleep(300);
      response.setHeader("content-type", "application/json").end("{}");
    }),
  };
  const { mode, declared } = VARIANTS[variant];
  const namespace = `${variant}-${seed}-${trial}`;
  await api.define(namespace, documents(urls, declared));
  await Promise.all(
    Object.keys(RUNBOOKS).map(async (runbook) => {
      for (let run = 1; run <= RUNS; run++) {
        const began = performance.now();
        await api.run(namespace, `${runbook}-${run}`, {
          runbook,
          mode,
          input: { service: SERVICES[run % SERVICES.length] },
        });
        result.seconds.push({ run, took: (performance.now() - began) / 1000 });
      }
    }),
  );
  return result;
}

const mean = (numbers) => numbers.reduce((sum, number) => sum + number) / numbers.length;
const names = Object.keys(VARIANTS);
const results = await Promise.all(
  names.map((name) => Promise.all(Array.from({ length: TRIALS }, (_, i) => runTrial(name, i)))),
);
console.log(`Mean seconds in runs ${SPANS.join("; ")}, then reads and their seconds for each workflow`);
for (const [place, trials] of results.entries()) {
  const seconds = trials.flatMap((trial) => trial.seconds);
  const spans = SPANS.map((span) => mean(seconds.filter(({ run }) => span.includes(run)).map(({ took }) => took)));
  const each = (field) => mean(trials.map((trial) => trial[field] / trial.seconds.length));
  console.log(
    names[place],
    [...spans, each("calls"), each("toolMs") / 1000].map((figure) => figure.toFixed(2)).join(" "),
  );
  for (const trial of trials) assert.deepEqual(trial.pages.toSorted(), results[0][0].pages.toSorted());
}
console.log("Every page was the serial run's.");
process.exit(0);
