# How many shards a new cluster has

**Problem.** Each shard makes its own rounds of the log, about eight a second when it is busy, and has one leader's thread. [Six saved a quarter of the CPU](rounds.md) on another build, but one carries only [about 600 workflows a second](one-shard.md).

## At the peak, from cold

cf2b5b42 on one machine of 32 cores, in this order: `forkline up --workers 12 --shards N`, and then `forkline bench incident --modes speculative --rate 1700 --tool-processes 8 --warmup 45 --measure 20 --seed 115201`.
Each run had 110,298 workflows, and no mismatch. The last column is how long the machine's cores waited for their host.

| Shards | CPU a step, µs | Raft's threads, µs | p50 / p99, s | Requests retried | Cores waited, s |
| --- | --- | --- | --- | --- | --- |
| 24 | 1,011 | 153 | 46.3 / 66.6, and 5,368 late | 257,146 | 1,011 |
| 12 | 683 | 67 | 9.17 / 18.7 | 30,907 | 25 |
| 6 | 613 | 68 | 8.75 / 17.9 | 7,130 | 8 |
| 24 | 754 | 91 | 14.4 / 28.3 | 100,009 | 198 |
| 12 | 714 | 65 | 13.4 / 27.4 | 68,623 | 104 |
| 6 | 584 | 66 | 8.58 / 17.5 | 5,104 | 2 |

**These do not rank the totals.** Every column follows the host's waiting, which was worst in both runs with 24, and three of the six are void by it. There are only two runs of each.
What they do show is that Raft costs the same with 12 as with 6. That is as `BatchTimer` predicts: at the peak, 24 shards make about 200 rounds a second, 12 make 100, and 6 make 70, since they fill a batch sooner.

## The choice

| | 6 | **12** | 24 |
| --- | --- | --- | --- |
| Workflows a second before the cluster must grow, by arithmetic | 3,600 | 7,200 | 14,400 |
| Leaders on five coordinators, for five replicas | 2, 1, 1, 1, 1 | 3, 3, 2, 2, 2 | 5, 5, 5, 5, 4 |
| The busiest of those, beside an even share | 1.67 | 1.25 | 1.04 |
| Replicas on each of three coordinators | 6 | 12 | 24 |

Twelve has most of the saving, and is the least with which `forkline status` asks no cluster of five to grow. Six did best from cold, which a quiet host should check.
The count is read only at the founding, so no existing cluster changes.

## Failover

Six idle clusters of 36e95d09 ran side by side on 32 cores, three times. One coordinator was killed, and 99 submissions went to another at once. These are the seconds until the last was accepted. With no kill they took 0.2 to 0.7.

| Replicas and coordinators | 6 shards | 12 | 24 |
| --- | --- | --- | --- |
| 3 | 0.60, 0.60, 0.97 | 0.60, 0.67, 0.72 | 0.57, 0.62, 0.67 |
| 5 | 0.55, 0.62, 0.66 | 0.60, 0.57, 0.60 | 0.93, 0.60, 0.65 |

The count makes no difference there. A failover under load was not timed, nor the cost or the wait with five replicas.
