// Answers questions about the faults of a run, and about the rig's own delays.

/** The API does not tell a workflow's shard. Stored data depends on this function, so it never changes. */
export function shardOf(name, shards) {
  const hash = [...name].reduce((sum, letter) => (Math.imul(sum, 31) + letter.charCodeAt(0)) | 0, 0);
  return Number(BigInt.asUintN(64, BigInt(hash) * 0x9e3779b97f4a7c15n) >> 33n) % shards;
}

export function historyOf({ spans, lags, toolLags, episodes, canaries, terms = [] }) {
  const during = (list, from, to) => list.filter((span) => span.from <= to && (span.to ?? Infinity) >= from);
  const troubles = episodes
    .filter(({ name }) => !name.startsWith("no fault"))
    .map(({ began, settled }) => ({ from: began, to: settled }));
  troubles.push(
    ...canaries.filter(({ whole }) => whole > 1500).map(({ began, whole }) => ({ from: began, to: began + whole })),
  );
  const elections = terms
    .map(({ to, shards }, nth) => ({ from: terms[nth - 1]?.from ?? 0, to, shards, before: terms[nth - 1]?.shards }))
    .filter(({ shards, before }) => shards.includes(null) || `${shards}` !== `${before}`);
  const lost = (span) => span.kind !== "term";
  const coordinators = (span) => span.node.startsWith("c");
  return {
    /** No fault for 12 s before or during, the cluster had settled and was quick, and the rig kept up. */
    calm: (from, to) =>
      !during(spans, from - 12_000, to).length &&
      !during(troubles, from - 2000, to).length &&
      [lags, toolLags].flatMap((list) => during(list, from, to)).every((lag) => lag.to - lag.from < 300),
    harmed: (node, from, to, kinds) =>
      during(spans, from, to).some((span) => span.node === node && (!kinds || kinds.includes(span.kind))),
    /** A node can be paused twice over, and that time counts once. */
    pausedFor(node, from, to) {
      let [sum, counted] = [0, from];
      for (const span of during(spans, from, to).filter((one) => one.node === node && one.kind === "pause")) {
        const end = Math.max(counted, Math.min(to, span.to ?? to));
        sum += Math.max(0, end - Math.max(counted, span.from));
        counted = end;
      }
      return sum;
    },
    harmedWorkers: (from, to) => during(spans, from, to).some((span) => !coordinators(span) && lost(span)),
    /** When a coordinator was first killed or stopped between these times, or Infinity. */
    firstStop: (from, to) =>
      Math.min(
        ...spans
          .filter((span) => coordinators(span) && ["kill", "term"].includes(span.kind))
          .map((span) => span.from)
          .filter((time) => from <= time && time <= to),
      ),
    /** Whether this workflow surely had one leader throughout. A node's status may be some seconds behind. */
    keptLeader(name, from, to) {
      const [before, after] = [terms.findLast((one) => one.to < from), terms.find((one) => one.from > to + 3000)];
      if (!before || before.shards.length !== after?.shards.length) return false;
      const shard = shardOf(name, before.shards.length);
      return before.shards[shard] !== null && before.shards[shard] === after.shards[shard];
    },
    /** Whether some shard may have got a new leader, or a worker been lost, between these times. */
    mayHaveLostCalls: (from, to) =>
      during(elections, from, to).length > 0 || during(spans, from, to).some((span) => !coordinators(span)),
    /** How late a tool may have been in noting this time. */
    lag: (at) => during(toolLags, at - 300, at + 100).reduce((sum, lag) => sum + lag.to - lag.from, 0),
    /** The length of the pause that this node came out of within the last half second, or 0. */
    wokeFrom: (node, at) =>
      Math.max(
        0,
        ...during(spans, at - 500, at)
          .filter((span) => span.node === node && span.kind === "pause")
          .map((span) => (span.to ?? at) - span.from),
      ),
    /** Whether this node had only just begun to work. */
    cold: (node, at) =>
      at < episodes[0].began ||
      during(spans, at - 40_000, at).some((span) => span.node === node && ["kill", "term"].includes(span.kind)),
    /** How often all coordinators were down together, and came back at about this time. */
    restartsOfAll(from, to) {
      const down = spans.filter((span) => coordinators(span) && ["kill", "term"].includes(span.kind));
      const all = down.filter((span) => down.filter((other) => Math.abs(other.from - span.from) < 100).length >= 3);
      return Math.ceil(during(all, from - 60_000, to).length / 5);
    },
  };
}
