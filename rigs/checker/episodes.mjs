// Each episode deals faults that overlap, and undoes them. At most a minority of replicas is ever short of data.
// `workers: true` marks those that kill, pause or cut a worker, and so may fairly put a write in doubt.
// `minor: true` marks those that may hold a shard up for at most 5 s.
// `survives` names the rule under which an episode's workflows are counted. `deadly: true` marks those most likely to stop a shard for good.
// `last: true` marks one that cannot be undone, and so comes once, after all others.
import { EPISODES as REGIONS } from "./placement/episodes.mjs";
import { now, request, sleep } from "./util.mjs";
import { Volume } from "./volumes.mjs";

/** Lets the clients that avoid harmed nodes use all but this one. */
const othersAreWell = (dealer, harmed) =>
  dealer.cluster.nodes.forEach((node) => {
    node.cut = node === harmed;
  });

const [DISKS, MEMBERS, CLEAN] = [
  "a full, slow or damaged disk loses nothing",
  "a change of members loses nothing",
  "a clean restart is no outage",
];
const GROWING = ["founding", "copying", "sealing"];
const wrongBy = (draw) => draw.pick([-30 * 86_400, -3600, -5, 5, 3600, 30 * 86_400]);

// Each gets the dealer, the coordinators (the metadata's leader first) and the workers.
export const EPISODES = {
  "kill-leader": {
    minor: true,
    async deal(d, [a]) {
      await d.kill(a);
      await sleep(6000);
      d.start(a);
    },
  },
  "pause-leader": {
    minor: true,
    async deal(d, [a]) {
      await d.pause(a);
      await sleep(6000);
      d.wake(a);
    },
  },
  "cut-leader": {
    minor: true,
    cuts: true,
    async deal(d, [a]) {
      await d.isolate(a);
      await sleep(9000);
      d.mend();
    },
  },
  "pause-worker+kill-leader": {
    workers: true,
    async deal(d, [a], [w]) {
      await d.pause(w);
      await sleep(d.draw.between(100, 900));
      await d.kill(a);
      await sleep(3000);
      d.start(a);
      await sleep(9000);
      await d.pause();
      d.wake(w);
    },
  },
  "short-pause-worker+kill-leader": {
    workers: true,
    async deal(d, [a], [w]) {
      await d.pause(w);
      await sleep(300);
      await d.kill(a);
      await sleep(2000);
      d.wake(w);
      await sleep(1000);
      d.start(a);
    },
  },
  "kill-worker+kill-leader": {
    workers: true,
    async deal(d, [a], [w]) {
      await d.kill(w, a);
      await sleep(4000);
      d.start(w, a);
    },
  },
  "pause-worker+pause-leader": {
    workers: true,
    async deal(d, [a], [w]) {
      await d.pause(w);
      await sleep(400);
      await d.pause(a);
      await sleep(10_000);
      await d.pause();
      d.wake(a, w);
    },
  },
  "cut-worker+kill-leader": {
    workers: true,
    cuts: true,
    async deal(d, [a], [w]) {
      await d.isolate(w);
      await sleep(500);
      await d.kill(a);
      await sleep(3000);
      d.start(a);
      await sleep(7000);
      d.mend();
    },
  },
  "drain-worker+kill-leader": {
    async deal(d, [a], [w]) {
      const gone = d.term(w);
      await sleep(200);
      await d.kill(a);
      await sleep(3000);
      d.start(a);
      d.note(`worker exit ${await gone}`);
      d.start(w);
    },
  },
  // Every shard fails over again and again, so both shards of a shared key do.
  "pause-in-turn": {
    async deal(d, all) {
      for (let i = 0; i < 9; i++) {
        await d.pause(all[i % all.length]);
        await sleep(d.draw.between(600, 1500));
        d.wake(all[i % all.length]);
      }
    },
  },
  "kill-next-before-ready": {
    async deal(d, [a, b]) {
      await d.kill(a);
      await sleep(2000);
      d.start(a);
      await sleep(d.draw.between(500, 2500));
      await d.kill(b);
      await sleep(3000);
      d.start(b);
    },
  },
  "old-disk+pause-leader": {
    async deal(d, [a, b]) {
      await d.cluster.copyDisk(b);
      await sleep(4000);
      await Promise.all([d.kill(b), d.pause(a)]);
      await d.cluster.replaceDisk(b, true);
      d.start(b);
      await d.meanwhile(b);
      d.wake(a);
    },
  },
  // Only a and b have the newest steps. Then b forgets them and a sleeps, which leaves b and c a majority that knows too little.
  "lagging+old-disk+pause-leader": {
    cuts: true,
    async deal(d, [a, b, c]) {
      await d.cluster.copyDisk(b);
      await d.isolate(c);
      await sleep(4000);
      await Promise.all([d.kill(b), d.pause(a)]);
      await d.cluster.replaceDisk(b, true);
      d.mend();
      d.start(b);
      await d.meanwhile(b);
      d.wake(a);
    },
  },
  "wipe+pause-while-refilling": {
    async deal(d, [a, b]) {
      await d.kill(b);
      await d.cluster.replaceDisk(b);
      d.start(b);
      await sleep(d.draw.between(2500, 4500));
      await d.pause(a);
      await sleep(3000);
      d.wake(a);
    },
  },
  // One link is down, so a third node hears both sides.
  "cut-one-link": {
    minor: true,
    cuts: true,
    async deal(d, [a, b]) {
      await d.cut(a, [b]);
      a.cut = false;
      await sleep(15_000);
      d.mend();
    },
  },
  // The deposed leader can still reach workers: all of them, or the one on its side.
  "cut-leader-from-peers": {
    minor: true,
    cuts: true,
    async deal(d, [a, ...rest]) {
      await d.cut(a, rest);
      await sleep(9000);
      d.mend();
    },
  },
  "cut-leader-with-worker": {
    workers: true,
    cuts: true,
    async deal(d, [a], [w]) {
      await d.split([a, w]);
      await sleep(10_000);
      await d.pause();
      d.mend();
    },
  },
  "cut-worker-from-one": {
    workers: true,
    cuts: true,
    async deal(d, [a], [w]) {
      await d.cut(w, [a]);
      await sleep(10_000);
      d.mend();
    },
  },
  "rolling-sigterm": {
    async deal(d, all, workers) {
      for (const node of all) {
        await d.term(node);
        d.start(node);
        await d.cluster.ready(node);
      }
      for (const node of workers) {
        d.note(`worker exit ${await d.term(node)}`);
        d.start(node);
        await sleep(2000);
      }
    },
  },
  "add+kill, remove+pause": {
    survives: MEMBERS,
    async deal(d, [a, b]) {
      const added = await d.join();
      await d.kill(a);
      await sleep(3000);
      d.start(a);
      await d.cluster.settle();
      await d.remove(b);
      await sleep(300);
      await d.pause(added);
      await sleep(3000);
      d.wake(added);
      await d.retire(b);
    },
  },
  "grow+cancel, grow+kill": {
    survives: "a growth loses nothing",
    last: true,
    async deal(d, [a]) {
      let [shards, stage] = [];
      const leaves = async (...stages) => {
        if (!(await d.cluster.until(({ growth }) => growth?.to === shards && !stages.includes((stage = growth.stage)))))
          throw new Error(`the growth was still ${stage} after two minutes`);
      };
      await d.cluster.until((status) => (shards = 2 * status.shards.length));
      await d.grow(shards);
      await leaves("founding");
      await d.grow();
      await leaves(...GROWING);
      await d.grow(shards);
      await leaves("founding");
      await sleep(d.draw.between(0, 1500));
      await d.kill(a);
      await sleep(3000);
      d.start(a);
      await d.cluster.ready(a);
      await d.grow(shards);
      await leaves(...GROWING);
      d.note(`the growth is ${stage}`);
    },
  },
  "replace-dead+pause": {
    survives: MEMBERS,
    async deal(d, [a, b]) {
      await d.kill(a);
      const added = await d.cluster.add();
      d.note("add", added);
      await d.cluster.ready(added, 30_000);
      await d.remove(a);
      await sleep(d.draw.between(200, 1200));
      await d.pause(b);
      await sleep(2000);
      d.wake(b);
      await d.retire(a);
    },
  },
  "kill-two": {
    coordinators: 5,
    async deal(d, [a, b]) {
      await d.kill(a);
      await sleep(700);
      await d.kill(b);
      await sleep(10_000);
      d.start(a, b);
    },
  },
  "two-old-disks+pause": {
    replicas: 5,
    async deal(d, [a, b, c]) {
      await d.cluster.copyDisk(b);
      await d.cluster.copyDisk(c);
      await sleep(3000);
      await Promise.all([d.kill(b, c), d.pause(a)]);
      await d.cluster.replaceDisk(b, true);
      await d.cluster.replaceDisk(c, true);
      d.start(b, c);
      await d.meanwhile(b, c);
      d.wake(a);
    },
  },
  "kill-all-coordinators": {
    async deal(d, all) {
      await d.kill(...all);
      await sleep(1000);
      d.start(...all);
    },
  },
  "kill-every-node": {
    workers: true,
    async deal(d, all, workers) {
      await d.kill(...all, ...workers);
      await sleep(500);
      d.start(...all, ...workers);
    },
  },
  "restart-every-coordinator": {
    async deal(d, all) {
      await d.term(...all);
      d.start(...all);
    },
  },
  "sigterm-with-long-polls": {
    minor: true,
    async deal(d, [a]) {
      d.newer.park(a);
      await sleep(1000);
      await d.term(a);
      d.start(a);
    },
  },
  "mute-leader": {
    cuts: true,
    minor: true,
    async deal(d, [a]) {
      await d.cutOneWay(
        d.cluster.nodes.filter((node) => node !== a).map((node) => [a, node]),
        "packets",
      );
      othersAreWell(d, a);
      await sleep(9000);
      d.mend();
    },
  },
  "deaf-leader": {
    cuts: true,
    minor: true,
    async deal(d, [a]) {
      await d.cutOneWay(
        d.cluster.nodes.filter((node) => node !== a).map((node) => [node, a]),
        "packets",
      );
      othersAreWell(d, a);
      await sleep(9000);
      d.mend();
    },
  },
  "one-link-one-way": {
    cuts: true,
    minor: true,
    async deal(d, [a, b]) {
      await d.cutOneWay([d.draw.shuffle([a, b])], d.draw.pick(["packets", "dials"]));
      othersAreWell(d);
      await sleep(12_000);
      d.mend();
    },
  },
  "mute-worker+pause-leader": {
    workers: true,
    cuts: true,
    async deal(d, [a, ...rest], [w]) {
      await d.cutOneWay(
        [a, ...rest].map((node) => [w, node]),
        "packets",
      );
      othersAreWell(d);
      await sleep(1000);
      await d.pause(a);
      await sleep(3000);
      d.wake(a);
      await sleep(5000);
      d.mend();
    },
  },
  // Orders lie in the sockets of paused workers while the leaders that sent them are replaced.
  "pause-workers+pause-in-turn": {
    workers: true,
    async deal(d, all, workers) {
      for (let i = 0; i < 8; i++) {
        const [node, asleep] = [all[i % all.length], d.draw.shuffle(workers).slice(0, 2)];
        await d.pause(...asleep);
        await sleep(d.draw.between(100, 1200));
        await d.pause(node);
        await sleep(d.draw.between(900, 2500));
        for (const sleeper of d.draw.shuffle([node, ...asleep])) {
          d.wake(sleeper);
          await sleep(d.draw.between(0, 500));
        }
        await sleep(1500);
      }
    },
  },
  // A write may leave up to 4 s after its order. The workers wake just in time, and the leader that sent it has long gone.
  "late-orders": {
    workers: true,
    async deal(d, all, workers) {
      for (let i = 0; i < 9; i++) {
        const [node, asleep, lead] = [all[i % all.length], d.draw.shuffle(workers).slice(1), d.draw.between(150, 700)];
        await d.pause(...asleep);
        await sleep(lead);
        await d.pause(node);
        await sleep(3400 - lead);
        d.wake(...asleep);
        await sleep(500);
        d.wake(node);
        await sleep(9000);
      }
    },
  },
  // Three troublemakers who know nothing of each other. Only one coordinator ever loses data.
  storm: {
    workers: true,
    async deal(d, all, workers) {
      const [until, busy, { draw, cluster }] = [now() + 40_000, new Set(), d];
      const keepAt = async (nodes, harms) => {
        for (; now() < until; await sleep(draw.between(500, 4000))) {
          const node = draw.pick(nodes.filter((one) => !busy.has(one)));
          busy.add(node);
          await draw.pick(harms)(node);
          busy.delete(node);
        }
      };
      const nap = async (node) => {
        await d.pause(node);
        await sleep(draw.between(600, 6000));
        d.wake(node);
      };
      const again = (stop, wipe) => async (node) => {
        await d[stop](node);
        if (wipe && node === all[1]) await cluster.replaceDisk(node);
        await sleep(draw.between(0, 2000));
        d.start(node);
        await (node.api ? cluster.ready(node, 15_000) : sleep(2000));
      };
      const cuts = async () => {
        for (; cluster.options.isolated && now() < until; await sleep(draw.between(2000, 6000))) {
          const node = draw.pick(cluster.nodes);
          await d.cutOneWay(
            draw
              .shuffle(all.filter((other) => other !== node))
              .slice(draw.pick([0, 0, 1]))
              .map((other) => (node.api ? draw.shuffle([node, other]) : [node, other])),
            draw.pick(["both", "packets"]),
          );
          await sleep(draw.between(1000, 6000));
          d.mend(true);
        }
      };
      await Promise.all([
        keepAt(all, [nap, nap, nap, again("kill"), again("kill", true), again("term")]),
        keepAt(workers, [nap, nap, nap, again("kill"), again("term")]),
        cuts(),
      ]);
    },
  },
  // Long enough for the command line to give up on it, and for somebody else to have a later word.
  "long-pause": {
    async deal(d, [a]) {
      await d.pause(a);
      await sleep(3000);
      a.forLong = true;
      await sleep(1000);
      a.forLong = false;
      await sleep(11_000);
      d.wake(a);
      await sleep(6000);
    },
  },
  // Too short for the link to be closed, so what was sent over it arrives late.
  "short-cuts": {
    cuts: true,
    async deal(d, all) {
      for (let i = 0; i < 5; i++, await sleep(4000)) {
        await d.cutOneWay([d.draw.shuffle(all).slice(0, 2)], "both");
        othersAreWell(d);
        await sleep(d.draw.between(1500, 5500));
        d.mend();
      }
    },
  },
  // Some shards have their majority on the side that lacks the metadata group's.
  "split-shards-from-metadata": {
    cuts: true,
    coordinators: 4,
    async deal(d, all) {
      const near = all.slice(0, all.length > 4 ? 3 : 2);
      await d.cutOneWay(
        near.flatMap((one) => all.slice(near.length).map((other) => [one, other])),
        "both",
      );
      near.forEach((node) => {
        node.cut = false;
      });
      await sleep(30_000);
      d.mend();
    },
  },
  "clean-restart": {
    async deal(d, [a]) {
      await d.within(4000, CLEAN, async () => {
        await d.term(a);
        d.start(a);
        await d.cluster.ready(a);
      });
    },
  },
  "dead+clean-restart": {
    async deal(d, [a, b]) {
      await d.kill(a);
      await sleep(6000);
      await d.term(b);
      d.start(b);
      await d.meanwhile(b);
      await d.within(8000, CLEAN, () => sleep(3000));
      await sleep(8000);
      d.start(a);
    },
  },
  "kill-when-ready": {
    async deal(d, [a, b]) {
      await d.kill(a);
      if (d.draw() < 0.5) await d.cluster.replaceDisk(a);
      await sleep(3000);
      d.start(a);
      await d.cluster.ready(a);
      await d.within(7000, "once a node is ready, another may be stopped", async () => {
        await d.kill(b);
        await sleep(3000);
      });
      await sleep(7000);
      d.start(b);
    },
  },
  "power-cut": {
    disks: true,
    survives: "a power cut loses nothing",
    async deal(d, all) {
      await d.powerCut(...all);
      d.start(...all);
    },
  },
  "power-cut+wipe": {
    disks: true,
    survives: "a power cut loses nothing",
    async deal(d, all) {
      await d.powerCut(...all);
      await d.cluster.replaceDisk(d.draw.pick(all));
      d.start(...all);
    },
  },
  // The power goes while votes, new segments and their names are on their way to the disks.
  "power-cuts-in-elections": {
    disks: true,
    volumes: true,
    survives: "a power cut loses nothing",
    async deal(d, all) {
      const { cluster, draw } = d;
      await d.kill(...all);
      const volumes = await Promise.all(all.map(({ data }) => Volume.under(data)));
      for (let i = 0; i < 3; i++) {
        d.start(...all);
        if (!(await cluster.settle())) throw new Error("the cluster did not come back from a power cut");
        for (const node of all) cluster.setDisk(node, { delayMs: draw.pick([0, 100, 300]) });
        await sleep(1500);
        await d[draw.pick(["pause", "isolate"])](draw.pick(all));
        await sleep(draw.between(600, 2600));
        await Promise.all(volumes.map((volume) => volume.cutPower()));
        await d.kill(...all);
        d.mend(true);
        for (const node of all) cluster.machines.clearMemory(node);
        await Promise.all(volumes.map((volume) => volume.restorePower()));
      }
      await Promise.all(volumes.map((volume) => volume.remove()));
      d.start(...all);
    },
  },
  "full-disk": {
    disks: true,
    survives: DISKS,
    async deal(d, [a]) {
      await d.disk(a, { full: true });
      await sleep(12_000);
      await d.disk(a);
    },
  },
  "every-disk-full": {
    disks: true,
    survives: DISKS,
    async deal(d, all) {
      for (const node of all) {
        await d.disk(node, { full: true });
        await sleep(d.draw.between(0, 1500));
      }
      await sleep(5000);
      for (const node of d.draw.shuffle(all)) {
        await d.disk(node);
        await sleep(d.draw.between(0, 1500));
      }
    },
  },
  "slow-disk+hung-disk": {
    disks: true,
    survives: DISKS,
    async deal(d, [a, b]) {
      await d.disk(a, { delayMs: 400 });
      await sleep(6000);
      await d.disk(a);
      await d.disk(b, { delayMs: 60_000 });
      await sleep(10_000);
      await d.disk(b);
    },
  },
  "damaged-files": {
    survives: DISKS,
    async deal(d, all) {
      const node = d.draw.pick(all);
      await d[d.draw.pick(["kill", "term"])](node);
      d.damage(node);
      d.start(node);
    },
  },
  "damaged-files+kill-all": {
    survives: DISKS,
    async deal(d, all) {
      await d.kill(...all);
      d.damage(d.draw.pick(all));
      d.start(...all);
    },
  },
  "two-damaged": {
    replicas: 5,
    survives: DISKS,
    async deal(d, [a, b, c]) {
      await d.kill(a, b, c);
      d.damage(a);
      d.damage(b);
      d.start(a, b, c);
    },
  },
  "split-two-from-three": {
    replicas: 5,
    cuts: true,
    async deal(d, [a, b, c]) {
      await d.split([a, b]);
      await sleep(6000);
      await d.split([a, c]);
      await sleep(6000);
      d.mend();
    },
  },
  "wrong-clock": {
    clocks: true,
    async deal(d, [a, b]) {
      await d.kill(a);
      d.clock(a, wrongBy(d.draw));
      d.start(a);
      await d.cluster.ready(a);
      await d.pause(b);
      d.clock(a, wrongBy(d.draw));
      await sleep(4000);
      d.wake(b);
      for (let i = 0; i < 3; i++) {
        d.clock(a, wrongBy(d.draw));
        await sleep(2500);
      }
      d.clock(a, 0);
    },
  },
  "wrong-clock+kill-all": {
    clocks: true,
    async deal(d, all) {
      const [a, ...rest] = d.draw.shuffle(all);
      await d.kill(...all);
      d.clock(a, wrongBy(d.draw));
      d.start(a);
      await sleep(d.draw.between(0, 4000));
      d.start(...rest);
      await d.cluster.settle();
      await sleep(5000);
      d.clock(a, 0);
    },
  },
  "wrong-clock-on-a-worker": {
    clocks: true,
    async deal(d, _all, [w]) {
      await d.term(w);
      d.clock(w, wrongBy(d.draw));
      d.start(w);
      for (let i = 0; i < 4; i++) {
        await sleep(4000);
        d.clock(w, wrongBy(d.draw));
      }
      d.clock(w, 0);
    },
  },
  "add+cuts, remove+cuts": {
    cuts: true,
    survives: MEMBERS,
    async deal(d, [a]) {
      await d.join();
      await d.flap(20_000);
      await d.cluster.settle();
      await d.remove(a);
      await d.flap(20_000);
      await d.retire(a);
    },
  },
  // The leaders that are cut off hold entries that never commit, while their groups change members without them.
  "remove-while-one-is-cut-off": {
    cuts: true,
    survives: MEMBERS,
    async deal(d, [a, b]) {
      await d.join();
      await d.cluster.settle();
      await d.isolate(a);
      await d.remove(b);
      await sleep(12_000);
      d.mend();
      await sleep(3000);
      await d.split([a, b]);
      await sleep(8000);
      d.mend();
      await d.retire(b);
    },
  },
  "remove+let-back-in": {
    survives: MEMBERS,
    async deal(d, [a, b]) {
      const added = await d.join();
      await d.cluster.settle();
      await d.remove(a);
      await sleep(d.draw.between(500, 4000));
      await d.pause(b);
      d.note(
        `let back in, with ${(await request(`${added.api}/v1/cluster/coordinators/${a.id}`, { method: "PUT", token: d.cluster.token, timeoutMs: 15_000 })).status}`,
        a,
      );
      await sleep(2000);
      d.wake(b);
      await sleep(5000);
      await d.remove(a);
      await d.retire(a);
    },
  },
  "dead-until-replaced": {
    replaces: true,
    survives: MEMBERS,
    async deal(d, [a]) {
      await d.join();
      await d.cluster.settle();
      await d.kill(a);
      if (
        !(await d.cluster.until(
          ({ shards }) => shards.every(({ replicas, moving }) => !moving && !replicas.includes(a.id)),
          120_000 + 1000 * d.cluster.options["replace-after"],
        ))
      )
        throw new Error(`${a.id} was not replaced`);
      d.start(a);
      await d.cluster.settle();
      await d.remove(a);
      await d.retire(a);
    },
  },
  "clean-restart-during-a-replacement": {
    deadly: true,
    survives: MEMBERS,
    async deal(d, [a, b]) {
      await d.join();
      await d.cluster.settle();
      await d.kill(a);
      await sleep(3000);
      await d.remove(a);
      await sleep(d.draw.between(0, 1000));
      await d.term(b);
      d.start(b);
      await d.retire(a);
    },
  },
  "missed-move+kill": {
    deadly: true,
    survives: MEMBERS,
    async deal(d, [a, b, c]) {
      await d.join();
      await d.cluster.settle();
      await d.pause(b);
      await d.remove(c);
      await sleep(20_000);
      await d.kill(a);
      d.wake(b);
      await sleep(8000);
      await d.within(7000, "one fault holds work up for at most 5 s", () => sleep(3000));
      await sleep(7000);
      d.start(a);
      await d.retire(c);
    },
  },
  ...REGIONS,
  // The first episode of a run with --upgrade-from.
  upgrade: {
    named: true,
    survives: "an upgrade loses nothing",
    async deal(d, all, workers) {
      for (const node of [...all, ...workers]) {
        await d.term(node);
        d.cluster.upgrade(node);
        d.start(node);
        await (node.api ? d.cluster.ready(node) : sleep(2000));
      }
      if (!(await d.cluster.until(({ format }) => format >= 3))) throw new Error("the upgrade did not end");
    },
  },
  // Safe, and documented to wait. They measure the wait, and run only when named.
  "dead+restart": {
    named: true,
    async deal(d, [a, b]) {
      await d.kill(a);
      await sleep(5000);
      await d.term(b);
      d.start(b);
      await sleep(30_000);
      d.start(a);
    },
  },
  "dead+restart+recover": {
    named: true,
    async deal(d, [a, b]) {
      await d.kill(a);
      await sleep(3000);
      await d.kill(b);
      d.cluster.machines.clearMemory(b);
      d.start(b);
      await sleep(10_000);
      await d.recover();
      await sleep(10_000);
      d.start(a);
    },
  },
  "replace-dead+restart+recover": {
    named: true,
    async deal(d, [a, b]) {
      await d.kill(a);
      const added = d.cluster.add();
      d.note("add", added);
      await d.cluster.ready(added, 30_000);
      await d.remove(a);
      await sleep(d.draw.between(500, 2500));
      await d.kill(b);
      d.start(b);
      await sleep(15_000);
      await d.recover();
      await d.retire(a);
    },
  },
  "cut-one-link-for-a-minute": {
    named: true,
    cuts: true,
    async deal(d, [a, b]) {
      await d.cut(a, [b]);
      a.cut = false;
      await sleep(60_000);
      d.mend();
    },
  },
};
