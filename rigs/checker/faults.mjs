// Deals single faults for an episode, and logs them.
import { now, request, sleep } from "./util.mjs";

export class Dealer {
  log = [];

  constructor(cluster, clients, newer, stage, draw) {
    Object.assign(this, { cluster, clients, newer, stage, draw });
  }

  note(what, ...nodes) {
    this.log.push({ at: now(), what: [what, ...nodes.map((node) => node.id)].join(" ") });
  }

  async #hit(what, nodes, act) {
    this.clients.strike();
    this.newer.strike();
    this.stage.strike();
    this.clients.cancelSome(this.draw);
    await sleep(40);
    this.note(what, ...nodes);
    return Promise.all(nodes.map(act));
  }

  kill(...nodes) {
    return this.#hit("kill", nodes, (node) => this.cluster.stop(node));
  }
  term(...nodes) {
    return this.#hit("term", nodes, (node) => this.cluster.stop(node, "SIGTERM"));
  }
  pause(...nodes) {
    return this.#hit("pause", nodes, (node) => this.cluster.pause(node));
  }
  wake(...nodes) {
    this.note("wake", ...nodes);
    nodes.forEach((node) => this.cluster.wake(node));
  }
  start(...nodes) {
    this.note("start", ...nodes);
    nodes.forEach((node) => {
      this.cluster.start(node);
      if (node.api) this.cluster.ready(node);
    });
  }
  cut(node, from) {
    node.cut = true;
    return this.#hit(`cut ${from.map(({ id }) => id)} from`, [node], () =>
      this.cluster.cut(from.map((other) => [node, other])),
    );
  }
  cutOneWay(pairs, how) {
    pairs.flat().forEach((node) => {
      node.cut = true;
    });
    return this.#hit(`cut ${how} ${pairs.map(([a, b]) => `${a.id}>${b.id}`)}`, [], () => {}).then(() =>
      this.cluster.cut(pairs, how),
    );
  }
  isolate(node) {
    return this.cut(
      node,
      this.cluster.nodes.filter((other) => other !== node),
    );
  }
  split(side) {
    const others = this.cluster.nodes.filter((node) => !side.includes(node));
    return this.#hit("split off", side, (node) => {
      node.cut = true;
      this.cluster.cut(side.flatMap((one) => others.map((other) => [one, other])));
    });
  }

  disk(node, trouble) {
    return this.#hit(trouble ? `disk ${JSON.stringify(trouble)}` : "mend the disk of", [node], () =>
      this.cluster.setDisk(node, trouble),
    );
  }
  clock(node, seconds) {
    this.note(`clock ${seconds} s`, node);
    this.cluster.setClock(node, seconds);
  }
  damage(node) {
    this.note(
      `damage ${this.cluster.machines.damage(node, this.draw, this.cluster.options.deadly).join(", ")} of`,
      node,
    );
  }

  /** Slow syncs first widen the time in which something is written but not yet safe. */
  async powerCut(...nodes) {
    for (const node of nodes) this.cluster.setDisk(node, { delayMs: this.draw.pick([20, 60, 150]) });
    await sleep(2000);
    await this.kill(...nodes);
    for (const node of nodes) this.cluster.machines.clearMemory(node);
    this.note(
      `lost the unsynced ends of ${nodes.map((node) => this.cluster.machines.dropUnsynced(node))} logs of`,
      ...nodes,
    );
  }

  /** Canaries that begin while `work` runs may take only so long, which counts under that rule. */
  async within(ms, under, work) {
    const from = now();
    await work();
    (this.episode.limits ??= []).push({ from, to: now(), ms, under });
  }

  /** Random cuts among the coordinators, one after another. */
  async flap(forMs) {
    for (const until = now() + forMs; now() < until; await sleep(this.draw.between(300, 2000))) {
      const [one, two, ...rest] = this.draw.shuffle(this.cluster.coordinators.filter(({ child }) => child));
      const pairs = this.draw.pick([
        [two, ...rest].map((other) => [one, other]),
        [[one, two]],
        rest.flatMap((other) => [
          [one, other],
          [two, other],
        ]),
      ]);
      await this.cutOneWay(pairs, this.draw.pick(["both", "both", "packets"]));
      await sleep(this.draw.between(1000, 4000));
      this.mend(true);
    }
  }

  mend(mayMiss) {
    const dropped = this.cluster.cut();
    this.note(`mend, after ${dropped} dropped packets`);
    if (!dropped && !mayMiss) throw new Error("a partition dropped no packet");
    this.cluster.nodes.forEach((node) => {
      node.cut = false;
    });
  }

  /** Time for restarted nodes to do harm, counted from when they serve. A start alone can take 8 s on busy cores. */
  async meanwhile(...nodes) {
    for (const node of nodes)
      while (node.child && (await request(`${node.api}/healthz`)).status !== 200) await sleep(200);
    await sleep(15_000);
  }

  async remove(node) {
    this.note("remove", node);
    const others = this.cluster.coordinators.filter((other) => other !== node);
    await this.#insist(`/v1/cluster/coordinators/${node.id}`, { method: "DELETE" }, others);
  }

  async #insist(path, order, nodes) {
    for (let i = 0; i < 100; i++, await sleep(300)) {
      const { status } = await request(this.draw.pick(nodes).api + path, { ...order, token: this.cluster.token });
      if (status >= 200 && status < 300) return;
    }
    throw new Error(`${order.method} ${path} was not taken`);
  }

  /** Orders a growth to so many shards, or with none, calls it off. */
  async grow(shards) {
    this.note(shards ? `grow to ${shards}` : "call the growth off");
    const order = shards ? { method: "PUT", body: { shards } } : { method: "DELETE" };
    await this.#insist("/v1/cluster/growth", order, this.cluster.coordinators);
  }

  async recover() {
    const { api } = this.cluster.coordinators.find((node) => node.child && !node.cold);
    const { status } = await request(`${api}/v1/cluster/go-on`, {
      method: "POST",
      token: this.cluster.token,
      body: { accept_loss: true, disks_intact: true },
      timeoutMs: 30_000,
    });
    this.note(`recover answered ${status}`);
  }

  async retire(node) {
    const empty = ({ shards, metadata }) =>
      [...shards, metadata].every(
        (group) => group.replicas.length && !group.moving && !group.replicas.includes(node.id),
      );
    if (!(await this.cluster.until(empty))) throw new Error(`${node.id} still held replicas after two minutes`);
    await this.cluster.stop(node, "SIGTERM");
    node.retired = true;
    this.note("retired", node);
    this.cluster.updateLists();
  }

  async join() {
    const node = this.cluster.add();
    this.note("add", node);
    if (
      !(await this.cluster.until(
        ({ shards }) => shards.some((shard) => shard.moving || shard.replicas.includes(node.id)),
        30_000,
      ))
    )
      this.note("no move was seen");
    return node;
  }
}
