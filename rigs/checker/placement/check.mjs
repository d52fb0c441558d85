// Judges where replicas and leaders were, from the documents alone. Each rule has its forgery below.
import { canon, groupBy, same } from "../util.mjs";

export function judgePlacement({ episodes, newer }, rule) {
  for (const { name, looks = [], placements = [], led } of episodes) {
    for (const look of looks) judgeLook(look, (title, holds) => rule(title, holds, () => `${name}: ${canon(look)}`));
    placements.forEach(({ body, status, read }, nth) => {
      const isAllowed = body.replicas !== 3;
      const expected = { ...placements[nth - 1]?.read, ...(isAllowed && body) };
      rule(
        "a placement changes what it names, and replicas only rise",
        (isAllowed ? status < 300 : status === 400) && same({ ...read, ...expected }, read),
        () => `${name}: ${canon(placements)}`,
      );
    });
    const calls = newer.calls.filter(({ arrived }) => led?.from < arrived && arrived < led.to);
    const near = calls.filter(({ worker }) => led.near.includes(worker)).length;
    if (calls.length >= 20)
      rule(
        "a leader prefers the workers of its region",
        near >= 0.9 * calls.length,
        () => `${near} of ${calls.length} calls came from there`,
      );
  }
}

function judgeLook({ survives, groups, regions, down, leadIn }, rule) {
  const outlasts = (region) =>
    groups.every(
      ({ replicas }) =>
        2 * replicas.filter((id) => regions[id] !== region && !down.includes(id)).length > replicas.length,
    );
  rule(
    "survives_loss_of names the regions that may be lost",
    same(survives, [...new Set(Object.values(regions))].filter(outlasts).sort()),
  );
  if (down.length) return;
  rule(
    "no region has most of a group's replicas",
    groups.every(({ replicas }) =>
      [...groupBy(replicas, (id) => regions[id]).values()].every(({ length }) => length < 3),
    ),
  );
  const led = new Set(groups.slice(0, -1).map(({ leader }) => regions[leader]));
  rule(
    "shards are led where lead_in says, and by no witness",
    same([...led].sort(), leadIn.length ? leadIn : ["east", "west"]),
  );
}

const wellIn = ({ episodes }) => episodes.flatMap(({ looks = [] }) => looks).find(({ down }) => !down.length);
const lossIn = ({ episodes }) => episodes.find(({ name }) => name === "lose-region");

export const FORGERIES = {
  "survives_loss_of names the regions that may be lost": (record) =>
    lossIn(record).looks.at(-1).survives.push("witness"),
  "no region has most of a group's replicas": (record) => {
    const { groups, regions } = wellIn(record);
    groups[0].replicas = Object.keys(regions).filter((id) => regions[id] === "east");
  },
  "shards are led where lead_in says, and by no witness": (record) => {
    const { groups, regions } = wellIn(record);
    groups[0].leader = Object.keys(regions).find((id) => regions[id] === "witness");
  },
  "a placement changes what it names, and replicas only rise": ({ episodes }) => {
    episodes.find(({ led }) => led).placements.at(-2).read.lead_in = [];
  },
  "a leader prefers the workers of its region": ({ episodes }) => {
    episodes.find(({ led }) => led).led.near = [];
  },
  "a lost region loses nothing": (record) => {
    const { id } = record.canaries.find(({ began }) => began > lossIn(record).limits[0].from);
    Object.assign(
      record.tries.findLast(({ wf }) => wf === id),
      { status: 404, state: undefined },
    );
  },
  "a lost region holds work up for at most 5 s": (record) => {
    const { from, to } = lossIn(record).limits[0];
    record.canaries.find(({ began, whole }) => from < began && began < to && whole < 7000).whole = 7001;
  },
};
