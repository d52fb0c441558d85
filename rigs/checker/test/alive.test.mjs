// Shows in seconds, and with no cluster, that the checker still judges and still fits the product and its documents.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { gunzipSync } from "node:zlib";
import { check } from "../check.mjs";
import { doctor } from "../doctor.mjs";
import { FORGERIES as FIRINGS } from "../firings/forgeries.mjs";
import { documents as firings } from "../firings/scene.mjs";
import { historyOf, shardOf } from "../history.mjs";
import { copiedBefore, onceEach, sparedBefore, stallsBefore } from "../newer/check.mjs";
import * as newer from "../newer/workload.mjs";
import { documentsOf } from "../ops/play.mjs";
import { definitions } from "../ops/workload.mjs";
import * as pools from "../pools/workload.mjs";
import * as records from "../records.mjs";
import { FORGERIES as REVISIONS } from "../revisions/forgeries.mjs";
import { documents as revisions } from "../revisions/scene.mjs";
import { FORGERIES as ROLLOUTS } from "../rollouts/forgeries.mjs";
import { documents as rollouts } from "../rollouts/scene.mjs";
import { RULES } from "../rules.mjs";
import { FORGERIES as SITES } from "../sites/forgeries.mjs";
import { documents as sites } from "../sites/scene.mjs";
import { ANTHOLOGIES } from "../stories/all.mjs";
import * as first from "../workload.mjs";

const PORT = 14_000;
const pathOf = (name) => fileURLToPath(new URL(name, import.meta.url));
const directory = mkdtempSync(join(tmpdir(), "forkline-checker-"));
after(() => rmSync(directory, { recursive: true }));
const [load, loadPools, loadScenes, loadRegions] = ["record.json", "pools.json", "scenes.json", "regions.json"].map(
  (name) => {
    const saved = join(directory, name);
    writeFileSync(saved, gunzipSync(readFileSync(pathOf(`${name}.gz`))));
    return () => records.load(saved);
  },
);
const promises = readFileSync(pathOf("../PROMISES.md"), "utf8")
  .split("\n")
  .filter((line) => /^\| R\d/.test(line))
  .map((line) => line.slice(2, -2).split(" | "));

test("a sound record passes, on cases of most rules", () => {
  const rules = [...check(load()).rules.values()];
  assert.deepEqual(
    rules.flatMap(({ broken }) => broken),
    [],
  );
  const met = [
    rules,
    ...[loadPools, loadScenes, loadRegions].map((other) => [...check(other()).rules.values()]),
  ].flat();
  assert.ok(new Set(met.filter(({ cases }) => cases).map(({ id }) => id)).size > (2 * RULES.size) / 3);
});

test("a record is read as it was saved", () => {
  const copy = join(directory, "copy.json");
  records.save(copy, load());
  assert.deepEqual(records.load(copy), load());
});

test("a forgery is caught in each workload", () => {
  assert.ok(doctor([load], ["V2", "V15", "V19", "V39", "V41", "V57", "V82", "V90", "V109"]));
});

test("each rule of groups, drills, pools and growth passes a sound record, and catches its forgery", () => {
  const ids = [...RULES.values()].map(({ id }) => id);
  assert.deepEqual(
    [...check(loadPools()).rules.values()].flatMap(({ broken }) => broken),
    [],
  );
  assert.ok(doctor([loadPools], ids.slice(ids.indexOf("V140"), ids.indexOf("V163") + 1)));
});

test("each rule of rollouts, sites, revisions and firings passes a sound record, and catches its forgery", () => {
  assert.deepEqual(
    [...check(loadScenes()).rules.values()].flatMap(({ broken }) => broken),
    [],
  );
  const names = Object.keys({ ...ROLLOUTS, ...SITES, ...REVISIONS, ...FIRINGS });
  assert.ok(
    doctor(
      [loadScenes],
      names.map((name) => RULES.get(name).id),
    ),
  );
});

test("each rule of regions, founding, buckets and the later stories passes a sound record, and catches its forgery", () => {
  const rules = [...check(loadRegions()).rules.values()];
  assert.deepEqual(
    rules.flatMap(({ broken }) => broken),
    [],
  );
  // It needs the newer workload on three regions, which no saved record has.
  const absent = "V213";
  const ids = rules.map(({ id }) => id).filter((id) => id.slice(1) >= 198 && id !== absent);
  assert.ok(doctor([loadRegions, load], ids));
});

test("a notice may be delivered after a cancel has shown the end, but nothing else may change", () => {
  const brokenWith = (change) => {
    const record = load();
    for (const { verb, state } of [...record.tries, ...record.newer.tries])
      if (verb === "cancel" && state?.ended_at) Object.assign(state, change);
    return check(record).rules.get("an answered cancel holds").broken;
  };
  assert.deepEqual(brokenWith({ undelivered_notices: [{ tool: "notice", status: "sending" }] }), []);
  assert.notDeepEqual(brokenWith({ error: "another" }), []);
});

test("a backoff is not charged to retry_for from where a stopped leader cut it short", () => {
  const stallWith = (span, arrived, terms) => {
    const history = historyOf({ spans: [span], lags: [], toolLags: [], episodes: [], canaries: [], terms });
    const attempts = [0, 200, 600, 1400, 3000, 6200, arrived].map((at) => ({ arrived: at, replied: at }));
    return stallsBefore("default/a", attempts, history).at(-1);
  };
  const [cut, late] = [{ kind: "kill", node: "c0", from: 6400, to: 20_000 }, 26_200];
  assert.equal(stallWith(cut, late), 19_800);
  assert.equal(stallWith({ ...cut, node: "w0" }, late), 13_600);
  assert.equal(stallWith({ ...cut, from: 15_000 }, late), 13_600);
  assert.equal(stallWith(cut, 12_000), 0);
  const electedIn = (shard) => [
    { from: 0, to: 1, shards: [1, 1] },
    { from: 30_000, to: 30_001, shards: [1, 1].with(shard, 2) },
  ];
  assert.equal(stallWith(cut, late, electedIn(shardOf("default/a", 2))), 19_800);
  assert.equal(stallWith(cut, late, electedIn(1 - shardOf("default/a", 2))), 13_600);
});

test("only a failure beside a guess, or a 429 after one, is spared, and only for a minute", () => {
  const sparedWith = (status, guessedAt, stalls = [0, 0, 0, 0]) => {
    const attempts = [0, 30_000, 62_000, 70_000].map((at) => ({ status, arrived: at, replied: at }));
    return sparedBefore(
      attempts,
      guessedAt.map((at) => ({ arrived: at, replied: at })),
      stalls,
    ).at(-1);
  };
  assert.equal(sparedWith(429, [-1, 50_000]), 62_000);
  assert.equal(sparedWith(429, [-1, 50_000], [0, 20_000, 20_000, 20_000]), 70_000);
  assert.equal(sparedWith(429, [-61_000]), 0);
  assert.equal(sparedWith(503, [-1001]), 0);
  assert.equal(sparedWith(503, [-1]), 30_000);
});

test("a gap with several excuses is excused once", () => {
  assert.deepEqual(onceEach([0, 4000, 4000], [0, 5000, 5000], [0, 5000, 7000]), [0, 5000, 7000]);
});

test("a refusal is given back only around an election, and for one time-out after it", () => {
  const terms = [1, 1, 2, 2].map((term, nth) => ({ from: 10_000 * nth, to: 10_000 * nth + 1, shards: [term] }));
  const history = historyOf({ spans: [], lags: [], toolLags: [], episodes: [], canaries: [], terms });
  const attempts = [5000, 9000, 21_000, 24_000, 30_000].map((at) => ({ arrived: at, replied: at }));
  assert.deepEqual(copiedBefore(attempts, 3000, history), [0, 0, 12_000, 15_000, 15_000]);
});

test("a workflow's shard is the one that the product's Sharding gives", () => {
  assert.deepEqual(
    ["default/a", "ops/together-17:r1", "site/pooled-5"].map((name) => shardOf(name, 24)),
    [14, 10, 17],
  );
});

test("each promise names the rules that name it", () => {
  const pairs = [...RULES.values()].flatMap(({ id, promises: own }) => own.split(" ").map((one) => `${one} ${id}`));
  const listed = promises.flatMap(([id, , , rules]) => rules.split(", ").map((rule) => `${id} ${rule}`));
  assert.deepEqual(listed.sort(), pairs.sort());
});

test("each promise names pages that exist", () => {
  const pages = promises.flatMap(([, , where]) => where.split("; ")).map((name) => name.split(" ")[0]);
  const exists = (page) =>
    [".", "guides", "reference", "internals"].some((folder) =>
      existsSync(pathOf(`../../../docs/${folder}/${page}.md`)),
    );
  const missing = pages.filter((page) => !["README", "changelog", "openapi"].includes(page) && !exists(page));
  assert.deepEqual(missing, []);
});

test("the product still takes each workload's definitions", () => {
  const each = (kind, named, documentOf) => Object.keys(named).map((name) => ({ kind, name, ...documentOf(name) }));
  const operators = definitions({ port: PORT, seed: 1 }).filter(
    ([namespace, path]) => namespace === "ops" && /^\/(tools|runbooks)\//.test(path),
  );
  const namespaces = [
    ...ANTHOLOGIES.map((anthology) => documentsOf(...anthology.definitions(PORT))),
    documentsOf(pools.tools(PORT), pools.RUNBOOKS),
    [
      ...each("tool", first.TOOLS, (name) => ({ ...first.TOOLS[name], url: `http://127.0.0.1:${PORT}/${name}` })),
      ...each("runbook", first.RUNBOOKS, first.documentOf),
    ],
    [
      ...each("tool", newer.TOOLS, (name) => newer.toolDocument(name, PORT)),
      ...each("runbook", newer.RUNBOOKS, newer.runbookDocument),
    ],
    operators
      .map(([, path, body]) => ({ kind: path.split("/")[1].slice(0, -1), name: path.split("/")[2], ...body }))
      .concat(rollouts(PORT), sites(PORT, "pools"), revisions(PORT, "revisions", 1)),
    firings(PORT),
  ];
  for (const documents of namespaces) {
    const file = join(directory, "definitions.json");
    writeFileSync(file, JSON.stringify(documents));
    execFileSync(pathOf("../../../bin/forkline"), ["validate", file]);
  }
});
