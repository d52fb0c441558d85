// The cluster backs itself up to a bucket that sometimes fails. The epilogue `restore` then uses the last backup from under the load.
import { canon, now, sleep } from "../util.mjs";

const [PATH, PLACE] = ["/v1/cluster/backups", "s3://backups/cluster"];
export const WHOLE = "a backup in a bucket holds what was shown before it";
const KEEPS_UP = "the newest backup in a bucket is recent, and stays";
const OWNED = "a restored cluster leaves the old one's prefix alone";

const order = (p) =>
  p.change("order", "PUT", PATH, {
    body: { every: "10s", to: PLACE, keep: 2, endpoint: p.stage.cluster.bucket.endpoint },
  });

/** The time of the newest backup, on the rig's clock. */
async function look(p) {
  const at = (await p.ask("look", "GET", PATH)).json?.last?.at;
  return (p.facts.newest = at && Date.parse(at) - (Date.now() - now()));
}

export const BUCKET = {
  every: 0,
  open: order,
  async play(p) {
    const { bucket } = p.stage.cluster;
    await p.stage.moment(5000);
    bucket.refuses = p.facts.failed = p.stage.draining || p.draw() < 0.1;
    await look(p);
    await sleep(2000);
    bucket.refuses = p.stage.draining;
  },
  async close(p) {
    const asked = await look(p);
    Object.assign(p.facts, { file: PLACE, asked, whole: Boolean(asked) });
  },
};

export const isInABucket = (backup) => backup.file === PLACE;

/** In a cluster that has just been restored. Gives a function that notes what has become of the bucket since. */
export async function reclaim(p) {
  const { bucket } = p.stage.cluster;
  const before = bucket.changes.length;
  bucket.refuses = false;
  const { json } = await p.ask("backups", "GET", PATH);
  await order(p);
  return () => Object.assign(p.facts, { bucket: { to: json?.to, changes: bucket.changes.slice(before) } });
}

export function judgeBucket({ record, rule, history }) {
  const plays = record.ops.plays.filter(({ scene, log }) => scene === "bucket" && log.at(-1)?.status === 200);
  for (const [nth, { id, facts, log }] of plays.entries()) {
    const [{ answered }, newest] = [log.at(-1), facts.newest ?? plays[0].began];
    const since = answered - 45_000;
    const failed = plays.some((play) => play.facts.failed && since - 10_000 < play.began && play.began < answered);
    const mayLag = failed || !history.calm(since, answered);
    // The two clocks are compared anew at each look.
    const stays = newest > (plays[nth - 1]?.facts.newest ?? 0) - 100;
    rule(KEEPS_UP, stays && (mayLag || newest > since), () => `${id}: ${canon(facts)} at ${answered}`);
  }
  if (plays.length > 20) rule(KEEPS_UP, plays.at(-1).facts.newest, () => "there was never a backup");
  for (const { facts } of record.ops.plays.filter((play) => play.facts.bucket))
    rule(OWNED, !facts.bucket.to && !facts.bucket.changes.length, () => canon(facts.bucket));
}

const restoreIn = (record) => record.ops.plays.find(({ facts }) => facts.bucket);

export const FORGERIES = {
  [KEEPS_UP]: (record) => Object.assign(record.ops.plays.findLast(({ facts }) => facts.newest).facts, { newest: 1 }),
  [OWNED]: (record) => restoreIn(record).facts.bucket.changes.push({ method: "DELETE" }),
  [WHOLE]: (record) =>
    Object.assign(
      restoreIn(record).log.find(({ label }) => label === "look"),
      { status: 404 },
    ),
};
