// Fills a new local cluster with labelled workflows, and then times searches and checks their rows.
// Usage: node rigs/bench/labels.mjs DIRECTORY load|search [WORKFLOWS]

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Agent, request } from "node:http";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const [directory, task, count = 1_000_000] = process.argv.slice(2);
const { token, nodes } = JSON.parse(readFileSync(`${directory}/cluster.json`, "utf8"));
const apis = nodes.flatMap(({ api }) => api ?? []);
const agent = new Agent({ keepAlive: true });
const [SENDERS, SEARCHES, PAGE] = [384, 30, 50];
let turn = 0;

async function ask(method, path, body) {
  for (;;) {
    const url = `${apis[turn++ % apis.length]}/v1${path}`;
    const answer = await new Promise((resolve, reject) =>
      request(url, { method, agent, headers: { authorization: `Bearer ${token}` } }, resolve)
        .on("error", reject)
        .end(body && JSON.stringify(body)),
    );
    const value = await json(answer);
    if (answer.statusCode < 300) return value;
    assert([429, 503].includes(answer.statusCode), value.detail);
    await sleep(500);
  }
}

/** A number from 0 to 1 that follows from the workflow's number. */
function draw(number, salt) {
  let bits = number * 4 + salt;
  for (const factor of [0x85ebca6b, 0xc2b2ae35, 0x27d4eb2f]) bits = Math.imul(bits ^ (bits >>> 15), factor);
  return (bits >>> 0) / 2 ** 32;
}

/** Of 5,000 services the busiest has 8%. Every `a` is in the east, so no workflow has both `a` and `west`. */
function inputOf(number) {
  const east = draw(number, 2) < 0.5;
  return {
    service: `s${Math.floor(5_000 ** draw(number, 0))}`,
    env: draw(number, 1) < 0.9 ? "prod" : "staging",
    region: east ? "east" : "west",
    cell: east ? "a" : "b",
    fails: draw(number, 3) < 0.02,
  };
}

async function load() {
  await ask("PUT", "/namespaces/default/runbooks/r", {
    labels: Object.fromEntries(["service", "env", "region", "cell"].map((name) => [name, `\${{ input.${name} }}`])),
    steps: [{ id: "stop", if: "input.fails", end: "failed", reason: "as asked" }],
  });
  let next = 0;
  const send = async () => {
    for (let number = next++; number < count; number = next++)
      await ask("PUT", `/namespaces/default/workflows/w${number}`, { runbook: "r", input: inputOf(number) });
  };
  await Promise.all(Array.from({ length: SENDERS }, send));
  console.log(`${count} workflows in ${Math.round(performance.now() / 1000)} s`);
}

async function search(labels, more = {}, scope = "/namespaces/default") {
  const pairs = Object.entries(labels);
  const filter = [...pairs.map((pair) => `label=${pair.join("=")}`), ...Object.entries(more).map((pair) => pair.join("="))];
  const path = `${scope}/workflows?${filter.join("&")}`;
  const wanted = new Set();
  for (let number = 0; number < count; number++) {
    const input = inputOf(number);
    if (pairs.every(([name, value]) => input[name] === value) && (!more.status || input.fails)) wanted.add(`w${number}`);
  }
  const times = [];
  for (let i = 0; i < SEARCHES; i++) {
    const began = performance.now();
    const { workflows } = await ask("GET", `${path}&limit=${PAGE}`);
    times.push(Math.round(performance.now() - began));
    assert.equal(workflows.filter(({ id }) => wanted.has(id)).length, Math.min(PAGE, wanted.size), path);
  }
  if (wanted.size < 100_000) {
    const ids = [];
    for (let page = { next: "" }; page.next !== undefined; ids.push(...page.workflows.map(({ id }) => id)))
      page = await ask("GET", `${path}&limit=1000${page.next && `&cursor=${page.next}`}`);
    assert.deepEqual(ids.sort(), [...wanted].sort(), path);
  }
  const sorted = times.toSorted((one, other) => one - other);
  console.log(`${path}: ${wanted.size} fit; first ${times[0]}, median ${sorted[SEARCHES / 2]}, slowest ${sorted.at(-1)} ms`);
}

if (task === "load") await load();
else {
  await search({ service: "s4000" });
  await search({ service: "s1" });
  await search({ env: "prod", service: "s4000" });
  await search({ env: "staging", service: "s1" });
  await search({ service: "s100" }, { status: "failed" });
  await search({ env: "prod", service: "s1" }, { status: "failed", runbook: "r" });
  await search({ service: "nobody" });
  await search({ service: "s4000" }, {}, "");
  await search({ region: "west", cell: "a" });
  await search({});
}
agent.destroy();
