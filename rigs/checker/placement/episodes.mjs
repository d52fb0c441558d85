// Episodes on three regions. The first takes the running cluster there, as the guide says, which cannot be undone.
import { now, request, sleep } from "../util.mjs";

const REGIONS = ["east", "west", "witness"];
const COORDINATORS = 7;
const LOST = "a lost region loses nothing";
const SOON = "a lost region holds work up for at most 5 s";

const fieldsOf = (region) => ({ region, ...(region === "witness" && { witness: true }) });
const regionAt = (index) => (index === 4 ? "witness" : REGIONS[(index - Number(index > 4)) % 2]);
const groupsOf = ({ shards, metadata }) => [...shards, metadata];
const nodesIn = ({ cluster }, region) =>
  [...cluster.coordinators, ...cluster.workers].filter((node) => node.region === region);

async function place(d, body) {
  for (;;) {
    const { api } = d.draw.pick(d.cluster.coordinators);
    const ask = (more) =>
      request(`${api}/v1/cluster/placement`, { token: d.cluster.token, timeoutMs: 15_000, ...more });
    const [{ status }, { json }] = [await ask({ method: "PUT", body }), await ask()];
    if (![0, 429, 503].includes(status) && json?.replicas)
      return (d.episode.placements ??= []).push({ body, status, read: json });
    await sleep(500);
  }
}

/** Notes what the cluster says of itself, beside what the rig knows, once it has had time to see a change. */
async function look(d, holds, what) {
  let seen;
  if (!(await d.cluster.until((status) => holds((seen = status)), 300_000))) throw new Error(what);
  const { coordinators } = d.cluster;
  (d.episode.looks ??= []).push({
    survives: seen.survives_loss_of,
    groups: groupsOf(seen).map(({ replicas, leader }) => ({ replicas, leader })),
    regions: Object.fromEntries(coordinators.map(({ id, region }) => [id, region])),
    down: coordinators.filter(({ child }) => !child).map(({ id }) => id),
    leadIn: d.episode.placements?.at(-1).read.lead_in ?? [],
  });
}

const isStill = (status) => groupsOf(status).every(({ leader, moving }) => leader && !moving);
const isWell = (status) => status.balanced && isStill(status) && status.coordinators.every(isReady);
const isReady = ({ state }) => state === "ready";
const lookWhenWell = (d) =>
  look(
    d,
    (status) => isWell(status) && groupsOf(status).every(({ replicas }) => replicas.length === 5),
    "the replicas did not spread",
  );

async function spread(d) {
  const { cluster } = d;
  if (!cluster.coordinators[0].region) {
    for (const [index, node] of [...cluster.coordinators.entries(), ...cluster.workers.entries()]) {
      node.region = node.api ? regionAt(index) : REGIONS[index % 2];
      cluster.configure(fieldsOf(node.region), [node]);
      await d.term(node);
      d.start(node);
      await (node.api ? cluster.ready(node) : sleep(2000));
    }
    while (cluster.coordinators.length < COORDINATORS) {
      const region = regionAt(cluster.coordinators.length);
      const added = Object.assign(cluster.add(fieldsOf(region)), { region });
      d.note("add", added);
      await cluster.ready(added);
    }
    await place(d, { replicas: 5 });
    await sleep(3000);
  }
  await lookWhenWell(d);
}

/** Gives the nodes that it has killed. */
async function lose(d, region) {
  const nodes = nodesIn(d, region);
  await d.within(7000, SOON, () => d.kill(...nodes).then(() => sleep(5000)));
  return nodes;
}

const seesLoss = (nodes) => (status) =>
  isStill(status) && status.coordinators.every((one) => isReady(one) !== nodes.some(({ id }) => id === one.id));

export const EPISODES = {
  "lead-in-one-region": {
    last: true,
    survives: "a change of members loses nothing",
    async deal(d) {
      await spread(d);
      const region = d.draw.pick(REGIONS.slice(0, 2));
      for (const body of [{ lead_in: [region] }, { replicas: 3 }, { replicas: 5 }]) await place(d, body);
      await sleep(3000);
      await lookWhenWell(d);
      const from = now();
      await sleep(15_000);
      const near = nodesIn(d, region).map(({ id }) => id);
      d.episode.led = { from, to: now(), near };
      await place(d, { lead_in: [] });
    },
  },
  "lose-region": {
    last: true,
    workers: true,
    survives: LOST,
    async deal(d) {
      await spread(d);
      const nodes = await lose(d, d.draw.pick(REGIONS.slice(0, 2)));
      await look(d, seesLoss(nodes), "the loss was not seen");
      for (const node of nodes.filter(({ api }) => api)) {
        await d.cluster.replaceDisk(node);
        d.cluster.machines.clearMemory(node);
      }
      d.start(...nodes);
    },
  },
  "cut-off-region": {
    last: true,
    cuts: true,
    workers: true,
    survives: LOST,
    async deal(d) {
      await spread(d);
      await d.within(7000, SOON, () => d.split(nodesIn(d, d.draw.pick(REGIONS.slice(0, 2)))).then(() => sleep(5000)));
      await sleep(10_000);
      d.mend();
    },
  },
  "lose-region+rebuild+reboot": {
    last: true,
    replaces: true,
    workers: true,
    survives: LOST,
    async deal(d) {
      await spread(d);
      const nodes = await lose(d, d.draw.pick(REGIONS.slice(0, 2)));
      const left = d.cluster.coordinators.filter(({ child }) => child);
      const hasSpare = ({ replicas }) => left.filter(({ id }) => replicas.includes(id)).length >= 4;
      await look(d, (status) => seesLoss(nodes)(status) && groupsOf(status).every(hasSpare), "nothing was rebuilt");
      const rebooted = d.draw.pick(left);
      await d.powerCut(rebooted);
      d.start(rebooted);
      if (!(await d.cluster.ready(rebooted))) throw new Error(`${rebooted.id} waits for the lost region`);
      d.start(...nodes);
      await Promise.all(nodes.filter(({ api }) => api).map((node) => d.cluster.ready(node)));
      await sleep(3000);
      await lookWhenWell(d);
    },
  },
};
