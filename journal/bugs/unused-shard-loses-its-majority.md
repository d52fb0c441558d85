# An unused shard lost its majority, and stopped repairs and growth

`growth/no-growth-after-a-cancel`, one of [the outside cases](../outside-cases-0.4.md), met it by chance.

- **Showed.** A growth was cancelled, which leaves its new shards founded and unused. One coordinator died and was removed. Once `status` showed no shard moving, a second died and was removed too.
  With 4 unused shards, its replacement never became ready. With 22, the shards in use stayed on two replicas, neither dead node ever left, and a later growth stayed in `copying`, even after `recover`. No answer was wrong.
- **Cause.** Unused shards move last, and `status` does not list them, so the second loss took their majority. Their moves could never end. Those filled the four places for moves, and their newcomers waited for replicas.
  [GR2](GR2.md) places such a group anew only before it is founded.
- **Fix.**
  - Between growths, an unused shard that may lack its majority is placed anew, with the next generation. `founded` is only a count, so the unused shards after it are too.
  - A child takes a copy only if its node has heard of that attempt. A node that was cut off could otherwise take it for the old group.
  - Shards in use and readiness do not wait for an unused shard's move. That covers the time until the nodes are removed, and a growth that is under way.
- **Tests.** `GrowthTest#anUnusedShardThatLosesItsMajorityIsFoundedAnew`, two in `PlacementTest` and one in `ReadinessTest`. Each failed without its part. On real processes, the story with 22 unused shards broke before, and now grows with no `recover`.
- **Tried first.** The third part alone. The shards in use were repaired, but `recover` resumed only 4 of the 21 stuck groups.
- **Left.** A growth that is under way when a new shard loses its majority waits in `copying`. Cancel it and order it again.
