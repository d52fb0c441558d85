// Nodes, leaders, lag and disks, as this coordinator sees them.

import { get } from "./api.js";
import { headingControls } from "./controls.js";
import { h, update } from "./dom.js";
import { bytes, clip, count, duration, NONE, plural } from "./format.js";
import { keepCurrent } from "./live.js";
import { poolsCard } from "./pools.js";
import { badge, callout, card, empty, figure, heading, note, table } from "./widgets.js";

const NEARLY_FULL = 0.85;

/** @type {Record<Coordinator["state"], [Tone, string]>} */
const STATES = { ready: ["good", "Ready"], not_ready: ["warn", "Not ready"], unreachable: ["bad", "Unreachable"] };

/** @param {Visit} visit */
export function clusterPage(visit) {
  const top = h("div", {}, heading("Cluster"));
  const body = h("div", "stack");
  // Asked apart, so that neither waits for the other while the cluster is in trouble.
  keepCurrent(visit.signal, async (signal) => {
    const controls = await get("/v1/cluster/controls", signal);
    update(top, heading("Cluster", headingControls(visit, controls, { level: "cluster" })));
  });
  const notice = keepCurrent(visit.signal, async (signal) => {
    /** @type {Cluster} */
    const cluster = await get("/v1/cluster", signal);
    update(
      body,
      h("div", "notice", warning(cluster)),
      h("div", "notice", growing(cluster)),
      h("div", "notice", exposure(cluster)),
      h("div", "notice", unsaved(cluster)),
      totals(cluster),
      coordinators(cluster),
      h("div", "columns", shards(cluster), workers(cluster)),
      poolsCard(cluster.pools),
    );
  });
  return [top, notice, body];
}

/** @param {Cluster} cluster */
function growing({ growth, growth_due }) {
  if (!growth || growth.stage === "done" || growth.stage === "abandoned")
    return growth_due && callout("warn", "The cluster has too few shards", [h("p", {}, growth_due)]);
  const copied = `${plural(growth.copied_workflows ?? 0, "workflow")} copied.`;
  return callout("warn", `Growing from ${growth.from} to ${growth.to} shards`, [
    h("p", {}, growth.waiting_for ? `${copied} Waiting for ${growth.waiting_for}.` : copied),
  ]);
}

/** @param {Cluster} cluster */
function exposure({ placement_warnings: warnings }) {
  const lines = warnings.map((line) => h("p", {}, line));
  return lines.length > 0 && callout("warn", "The placement needs attention", lines);
}

/** @param {Cluster} cluster */
function unsaved({ backups }) {
  return backups?.warning && callout("warn", "Backups need attention", [h("p", {}, backups.warning)]);
}

/** @param {Backups} backups */
function lastBackup({ to, every, last, warning }) {
  if (!to) return figure("Last backup", "Off", "forkline backups turns them on");
  const age = last ? `${duration(Math.max(0, Date.now() - Date.parse(last.at)))} ago` : "None yet";
  return figure("Last backup", age, `every ${every}, to ${clip(to, 60)}`, last && !warning ? "good" : "bad");
}

/** @param {Coordinator[]} coordinators */
function regionCount(coordinators) {
  return new Set(coordinators.map(({ region }) => region)).size;
}

/** @param {Cluster} cluster */
function warning({ coordinators, metadata, shards, workers, pools }) {
  const unmanned = pools
    .filter((pool) => pool.workers.length === 0)
    .map(({ namespace, name }) => `${namespace}/${name}`);
  const leaderless = shards.filter(({ leader }) => !leader).length;
  const lines = [
    leaderless > 0 &&
      `${plural(leaderless, "shard")} without a leader. Their workflows wait until a majority of replicas is back.`,
    !metadata?.leader && "The metadata group has no leader, so definitions, holds and tokens cannot change.",
    workers.length === 0 &&
      (pools.length === 0
        ? "No worker is connected, so no tool is called. Start one."
        : "None of the cluster's own workers is connected, so only pools' tools can be called. Start one."),
    unmanned.length > 0 &&
      `Calls wait in ${plural(unmanned.length, "pool")} with no worker: ${clip(unmanned.join(", "), 300)}.`,
    ...coordinators.map(({ id, state, waiting_for, refusing, sick }) => {
      if (state === "unreachable")
        return `${id} does not answer. Start it again, or replace it. Stop no other coordinator meanwhile.`;
      if (sick && metadata?.leader) return `${id} is sick, and gives its shards away. ${sick}`;
      if (state === "not_ready") return `${id} is not ready: ${waiting_for}`;
      return refusing && `${id} takes no new workflow: ${refusing}`;
    }),
  ].filter(Boolean);
  const goesOn =
    coordinators.some(({ state }) => state !== "ready") &&
    coordinators.some(({ state, refusing }) => state === "ready" && !refusing) &&
    leaderless === 0 &&
    metadata?.leader &&
    workers.length > 0;
  if (goesOn) lines.push("Every shard has a leader, so workflows go on.");
  return (
    lines.length > 0 &&
    callout(
      leaderless > 0 ? "bad" : "warn",
      "The cluster needs attention",
      lines.map((line) => h("p", {}, line)),
      leaderless === 0 &&
        metadata?.leader &&
        workers.length > 0 &&
        h("p", {}, h("strong", {}, "Workflows still run."), " Every shard has a leader, and a worker is connected."),
    )
  );
}

/** @param {Cluster} cluster */
function totals({ backups, coordinators, shards, workers, survives_loss_of: spare }) {
  const regions = regionCount(coordinators);
  /** @param {string} label @param {number} well @param {number} all */
  const outOf = (label, well, all) => figure(label, `${well} of ${all}`, null, well === all ? "good" : "bad");
  return h(
    "section",
    "card figures",
    outOf("Coordinators ready", coordinators.filter(({ state }) => state === "ready").length, coordinators.length),
    outOf("Shards with a leader", shards.filter(({ leader }) => leader).length, shards.length),
    regions > 1 &&
      figure(
        "Regions that may be lost",
        `${spare.length} of ${regions}`,
        spare.join(" or "),
        spare.length === regions ? "good" : "bad",
      ),
    backups && lastBackup(backups),
    figure("Workers", count(workers.length)),
    shards.every(({ leader }) => leader)
      ? figure("Live workflows", count(shards.reduce((sum, shard) => sum + shard.live_workflows, 0)))
      : figure("Live workflows", NONE, "unknown while a shard has no leader"),
  );
}

/** @param {Cluster} cluster */
function coordinators({ coordinators }) {
  const spread = regionCount(coordinators) > 1;
  const rows = table(coordinators, ({ id }) => id, [
    [
      "Node",
      (node) => [
        node.id,
        note(
          [node.api ? `console at ${node.api}` : `links at ${node.address}`, spread && node.region, node.zone]
            .filter(Boolean)
            .join(", "),
        ),
      ],
      "name",
    ],
    [
      "State",
      (node) => [
        badge(...STATES[node.state]),
        node.witness && badge("plain", "Witness"),
        node.leaving && badge("plain", "Leaving"),
      ],
    ],
    ["Leads", (node) => count(node.leads), "number"],
    ["Replicas", (node) => count(node.replicas), "number"],
    ["Up for", (node) => duration(node.uptime_ms), "number"],
    ["Data", (node) => bytes(node.data_bytes), "number"],
    ["Disk", ({ disk_free_bytes: free = 0, disk_total_bytes: total = 0 }) => gauge(total - free, total), "gauge"],
    ["Heap", (node) => gauge(node.heap_used_bytes ?? 0, node.heap_max_bytes ?? 0), "gauge"],
  ]);
  return card("Coordinators", rows);
}

/** @param {number} used @param {number} max */
function gauge(used, max) {
  if (max === 0) return NONE;
  return [
    h("div", { className: `meter ${used > max * NEARLY_FULL ? "bad" : "busy"}`, style: `--share: ${used / max}` }),
    note(`${bytes(max - used)} free of ${bytes(max)}`),
  ];
}

/** @param {Cluster} cluster */
function shards({ metadata, shards }) {
  const name = (/** @type {Group} */ group) => (group === metadata ? "metadata" : String(group.group));
  const rows = table(metadata ? [metadata, ...shards] : shards, name, [
    ["Shard", (group) => [name(group), note(group.waiting_for)], "name"],
    ["Leader", (group) => group.leader ?? badge("bad", "None")],
    ["Replicas", (group) => [group.replicas.join(", "), group.moving && note("moving")]],
    ["Term", (group) => count(group.term), "number"],
    ["Lag (entries)", (group) => count(group.lag), "number"],
    ["Live", (group) => count(group === metadata || !group.leader ? undefined : group.live_workflows), "number"],
  ]);
  return card("Shards", rows);
}

/** @param {Cluster} cluster */
function workers({ coordinators, workers }) {
  const spread = regionCount(coordinators) > 1;
  const rows = table(workers, ({ id }) => id, [
    ["Node", ({ id, region }) => [id, spread && note(region)], "name"],
    ["State", ({ draining }) => (draining ? badge("warn", "Draining") : badge("good", "Connected"))],
    ["Open calls", ({ open_calls }) => count(open_calls), "number"],
  ]);
  return card(
    "Workers",
    workers.length > 0
      ? rows
      : empty("None is connected", "Start one with ", h("code", {}, "forkline node CONFIG"), "."),
  );
}
