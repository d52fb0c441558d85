// An epilogue: most replicas of a shard do things that the others miss, and then come back empty.
import { write, writeTool } from "../ops/workload.mjs";
import { canon, groupBy, now, sleep } from "../util.mjs";

const WORKFLOWS = 16;
const CONSENT = "an empty majority waits for consent";
const RESTORED = "after that consent, the cluster is treated as restored";

export async function loseAMajority(stage) {
  const [p, { cluster }] = [stage.play("majority", 0, "majority"), stage];
  await cluster.settle();
  const { replicas } = (await cluster.status()).shards[0];
  if (replicas.length < 3) return;
  const holders = cluster.coordinators.filter(({ id }) => replicas.includes(id));
  const [behind, lost] = [holders.slice(0, replicas.length >> 1), holders.slice(replicas.length >> 1)];
  const ids = Array.from({ length: WORKFLOWS }, (_, nth) => `majority-${nth}`);
  const all = (act) => Promise.all(ids.map(act));
  const approve = (id) => p.once("approve", "POST", `/workflows/${id}/approve`, { body: { step: "ok" } });
  const look = (label) => all((id) => p.ask(label, "GET", `/workflows/${id}`));

  await p.ask("define", "PUT", "", { body: {} });
  const steps = [{ id: "ok", approval: { message: "Go on?" } }, write("w")];
  await p.define({ keep: writeTool(stage.options.port, 0, { deduplicates: undefined }) }, { asks: { steps } });
  const { token } = (await p.ask("token", "POST", "/tokens", { body: { name: "leaked", role: "read" } })).json;
  await all((id) => p.submit(id, "asks").then(() => p.until(id, ({ waiting }) => waiting)));

  await Promise.all(behind.map((node) => cluster.stop(node)));
  await sleep(5000);
  await Promise.all([all(approve), p.once("revoke", "DELETE", "/tokens/leaked")]);
  await sleep(3000);
  await Promise.all(lost.map((node) => cluster.stop(node)));
  for (const node of lost) {
    await cluster.replaceDisk(node);
    cluster.machines.clearMemory(node);
  }
  holders.forEach((node) => cluster.start(node));
  await sleep(30_000);
  p.facts.unasked = (await p.ask("status", "GET", "/v1/cluster")).json?.shards?.[0]?.leader;
  p.facts.consented = now();
  await p.command("recover", ["recover", "--accept-loss", "--address", behind[0].api]);
  await Promise.all(holders.map((node) => cluster.ready(node)));

  await p.ask("holds", "GET", "/v1/cluster/controls");
  await p.once("old token", "GET", "/workflows", { token });
  await p.ask("keep", "POST", "/v1/restored-tokens/keep", { body: {} });
  await p.ask("release", "DELETE", "/v1/cluster/hold");
  await all(approve);
  await all((id) => p.until(id, (state) => state.in_doubt, { limitMs: 30_000 }));
  await look("after");
  p.facts.over = now();
  await all((id) => p.post("cancel", id));
}

export function judgeMajority(record, rule, { log, facts }) {
  if (!facts.over) return;
  const last = (label) => log.findLast((entry) => entry.label === label);
  rule(CONSENT, !facts.unasked && last("recover").code === 0, () => canon([facts, last("recover")]));
  rule(RESTORED, last("old token").status !== 200 && last("holds").json.holds.length > 0, () =>
    canon([last("old token"), last("holds")]),
  );
  const calls = groupBy(record.later, ({ wf }) => wf);
  for (const { wf, json } of log.filter(({ label }) => label === "after"))
    rule(
      RESTORED,
      (json?.status === "completed" || json?.in_doubt?.restored) &&
        (calls.get(wf) ?? []).every(({ arrived }) => arrived < facts.consented),
      () => canon([json, calls.get(wf)]),
    );
}

const playIn = (record) => record.ops.plays.find(({ scene, facts }) => scene === "majority" && facts.over);

export const FORGERIES = {
  [CONSENT]: (record) => Object.assign(playIn(record).facts, { unasked: "c0" }),
  [RESTORED]: (record) => record.later.push({ wf: "majority-0", args: {}, arrived: playIn(record).facts.over }),
};
