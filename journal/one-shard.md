# What one shard carries

## The problem

One shard carried 727 workflows of `incident` a second, where the goal is 1,000. It fell behind with its thread only 70% busy, and we [blamed the collector](compiled-planner.md). That was wrong.

A profile showed the leader walking a long list of actions whose facts had not been committed. A shard has one batch in flight, of at most 4 MiB, which is about 850 steps.
It lingered 80 ms between batches, and news of each commit queued behind all other events. So the log took about 8,500 steps a second, however much CPU was left.

## What changed

- A shard lingers only for as long as it takes to gather 600 facts.
- News of a commit passes the mailbox's queue. Admission saw a deep queue only through that news, so a survey now times the queue itself.
- A large batch is encoded and compressed on another thread. That was 14 µs of the leader's 97 a step.

They were measured together: one shard, offered 1,000 a second, with all nodes and the rig on ten cores. One run each, with no final audit.

| | Ended a second | Steps a second | Live | Guessed calls a step | Leaders' threads, µs a step |
| --- | --- | --- | --- | --- | --- |
| Before, with 3 threads for the collector | 718 | 8,877 | 17,399 | 0.11 | 86 |
| After, with 6 | 998 | 10,473 | 14,066 | 0.08 | 87, with the encoding |

So it keeps up, but **only by shedding most guesses**: with all of them a step has 0.35, and about 8,600 workflows would be live.

## The leader's thread

At 400 a second over three nodes, the leaders take about 200 µs a step, of which the planner and its evaluations are some 80. The aim for the rest was 50, and is missed.
No method takes over 10 µs, and only three over 4. A tick brings a node eleven steps, and we take most of the cost for cold code and tables, but had no hardware counters to show it.

We trimmed the seals, the census, the guard's look-ups and some streams, whose frames had about 15 µs. The sum did not move by more than runs differ.

A busy node now teaches its predictor with each gossip, on that thread. In one cluster, the leaders of the two nodes that did took 187 and 182 µs, and the third's 197. The lab's waits stayed within 0.4%.

| Not built | Why not |
| --- | --- |
| A filter of ids on the heap. Looking for a new id costs 12 µs a step over three replicas, and grows with the store. | A day at peak would take 150 MB a node, and each start would have to read every id. A miss would run a workflow twice. |
| Taking a step's arguments from the planner | 4 µs. The commit rule rests on the run's own evaluation. |
| An output as a slice of its message | Under 1 µs, and the call would keep the whole message alive. |

## Against the release

467f7b0b and `82f017be` ran alternately, three times, on a quiet machine of 32 cores. The rows ran side by side. This is the whole build's gain, with six shards in place of 24.
The host was short of CPU in the release's third run.

| | 467f7b0b | `82f017be` |
| --- | --- | --- |
| `overhead` at 15,000 steps a second: CPU a step, ms | 0.401, 0.442, 0.400 | 0.231, 0.236, 0.217 |
| Its gap at p99, ms | 117, 126, 124 | 74, 70, 70 |
| Memory for a held workflow, KB | 37, 36, 32 | 19, 22, 24 |
| Growth of a neighbour's p99 beside `big-reads`, `wide-reads`, `slow-readers`, s; one run each | 0.55, 0.52, 0.15 | 0.30, 0.13, 0.10 |
| `forkline run` of 2,000 chained reads on a fresh cluster, median of five, s | 6.1, 6.1, 6.7 | 5.0, 5.2, 4.8 |

The last has no hot spot. Its leader takes 0.23 ms of each step.
