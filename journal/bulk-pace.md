# Pacing bulk work

## The problem

With [rooms](rooms.md) in place, no node died and no write went in doubt. But a neighbour's p99 still grew by 2.7 s beside 4 MB reads, and by 3.1 s beside wide steps, against a goal of 0.5 s.
I had expected fair queues to be enough. They were not, because the cores were full: one node's log said that a core came after 195 ms. No order of Forkline's queues changes the kernel's.

## The options

| Option | Why it was, or was not, chosen |
| --- | --- |
| Smaller rooms alone | The right size depends on the machine, and on the tool's latency. Not built on its own. |
| A window of open calls that starts small and doubles | A lone step of 1,000 items would take four of its tool's round trips, which is 40 s at a tool of 10 s. Not built. |
| A fixed rate | It would be too fast for four cores, or too slow for sixty. Not built. |
| A rate that follows the node's delay (chosen) | It does not depend on the tool's latency. It costs a lone wide step up to 0.8 s. |

The pace is charged in two places. A wide step pays before each call. A large reply pays after its commit, and keeps its room until then, so the links needed no change.

## Steps on the way

`forkline bench neighbour` on one VM of 8 cores, one run each unless two are given. Figures are the neighbour's p99 under the load, in seconds. Calm, it is about 0.25.

| Build | `big-reads` | `too-wide` | `wide-reads` |
| --- | --- | --- | --- |
| Rooms only (`18f138a3`) | 3.07 | 1.13 | 4.83 |
| A pace on the median leader's delay, smaller rooms for replies, and 64 free calls for every step | 0.89 | 0.41 | 1.46 |
| The mean delay, and no free calls for a wide step (`58903bb6`) | 1.02, 0.92 | | 0.67, 0.64 |
| The root mean square, and wide steps evaluated off the leader's turn (`94436c2a`) | 0.69, 0.63 | 0.65 | 0.86 |
| With everything, and the log's turns for large values | 0.70 | 0.46 | 0.65 |

- **The median saw nothing.** One large commit delays only its own shard, and most of a node's eight shards were idle. So the worst leaders must weigh most.
- **Free calls add up.** A hundred steps started 6,400 calls at once.
- **Pacing made `wide-reads` faster,** 13 to 15 s against 17. `big-reads` became slower, 41 s against 32.
- **A lower aim bought nothing.** On four cores, 25 ms in place of 50 gave 0.89 against 0.89 for `big-reads`, and 1.32 against 1.17 for `wide-reads`, and the heavy work took half as long again.

## Beside the release, and at ten times

One run each. Figures are the growth of the neighbour's p99, in seconds.

| Load | The release, 4 cores | Paced, 4 cores | Paced, 8 cores | Ten times, 8 cores |
| --- | --- | --- | --- | --- |
| `big-reads` | 30; two nodes exit, 3 writes in doubt | 0.61 | 0.46 | 0.40; 555 of 2,000 accepted |
| `too-wide` | 16.7; 8,441 calls, 5 in doubt | 0.62 | 0.22; 402 calls | 0.33 |
| `wide-reads` | 22.7; 4 in doubt | 0.87 | 0.22 | 0.62; 388 of 1,000 accepted |

With heaps of 384 MiB, on four shared cores, `big-reads` and `wide-reads` finished and no node exited. But the neighbour was refused 213 and 22 times, and its p99 grew by 2.1 and 1.1 s.

## What remains

The goal is met narrowly on eight cores, and not in every run. On four it is missed: the p99 grows by 0.6 to 0.9 s. These clusters are a minute old, and use two cores when calm, mostly to compile.
Where I looked, on four cores, the slowest workflows of `wide-reads` came in its first three seconds, while a hundred lists of 1,000 items were evaluated by cold code.

Paced work causes no delay, so admission would never see too much of it. It therefore also refuses a namespace whose reads have queued without a break for half a minute.

## The calm path

Builds just before and after the rooms (`034e93f` and `18f138a3`) ran at the same time, each on four cores of one VM. The second also has the journal's queue for each namespace.
The clusters were a minute old, so compilation is much of each figure.

| CPU a step, ms | Before | After |
| --- | --- | --- |
| `overhead`, 150 to 200 a second | 1.21, 1.33, 1.54 | 1.21, 1.41, 1.53 |
| `incident`, 40 a second | 6.09, 5.83 | 6.49, 6.10 |

In both runs of `incident` the later build also made 2% to 4% more calls, and its p50 was 5% shorter. So these runs cannot rule out a cost of about 5%. In a profile of `incident`,
the classes of the rooms, parcels and pace had 115 of 8,280 Java samples.
