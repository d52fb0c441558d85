# When to cut a batch

A round of replication costs much more CPU than the facts in it. With 24 shards, a batch that is cut as soon as anyone waits
holds about one request, so rounds grow with the load. In a profile at 4,800 steps a second (40 ms linger), the Raft groups' threads took 13 of
one coordinator's 35 CPU-seconds, and the leaders' threads 9.

## Tried

`bench overhead --rate 400`, three clusters of 3 coordinators and 3 workers side by side, so that all met the same noise. The machine had 32 cores
and a load average near 110. One run each, of commit `9c93b26`, which reads the two limits from system properties.

| Rounds a second for a node, longest linger | Coordinators' CPU a step | Wait p50 |
| --- | --- | --- |
| No limit | 0.70 ms | 12.09 s |
| 200, 40 ms | 0.67 ms | 12.09 s |
| 100, 80 ms | 0.57 ms | 12.12 s |

All three runs were marked failed, because the benchmark lost its connection to its own tool server and could not audit 2 to 4% of the workflows.
We use them only to compare CPU.

## Wrong guesses

- We began with 200 rounds and expected a large gain. At this rate it hardly binds. The limit should matter more at peak, which we did not run.
- We gave each shard a fixed share, with 8 rounds saved up for calm times. One client that reads one workflow in a loop spends those at once:
  on an idle cluster its reads took 40.0 ms at the median, which was the linger and nothing else.

## Chosen

100 rounds and 80 ms, scaled down for a shard that commits fewer than 200 facts a second. Reads add no facts, so that client no longer lingers
(8.9 ms, on the same busy machine). The price is that a flood of reads alone is bounded only by one round in flight for each shard.
The goal of 0.37 ms a step for all nodes is not met by this alone.
