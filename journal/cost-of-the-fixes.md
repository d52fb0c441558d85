# What the fixes cost

Each later build ran alternately with 76b0e516 on a quiet machine of 32 cores, three times each: `bench incident --modes speculative --share 0.1 --seed 95101 --warmup 30 --measure 20 --workers 3`. Every run checked 11,177 workflows, with no mismatch and 8 doubts.

| Build | p50, s | p99, s | Share of the ceiling | Calls | CPU a step, ms |
| --- | --- | --- | --- | --- | --- |
| 76b0e516 | 8.10, 8.10, 8.11 | 16.4, 16.4, 16.5 | 0.90, 0.90, 0.90 | 13.8, 13.8, 13.7 | 1.44, 1.37, 1.41 |
| f10e648e | 10.45, 11.76, 11.44 | 20.8, 22.6, 21.9 | 0.70, 0.62, 0.64 | 11.7, 11.2, 11.4 | 1.64, 1.53, 1.46 |
| 76b0e516 | 8.11, 8.11, 8.10 | 16.4, 16.4, 16.5 | 0.90, 0.90, 0.90 | 13.8, 13.8, 13.7 | 1.88, 1.42, 1.32 |
| df52b7f4 | 8.71, 8.53, 8.53 | 17.8, 17.3, 17.3 | 0.84, 0.86, 0.86 | 12.6, 12.9, 12.9 | 1.37, 1.46, 1.59 |

The fixes first made the median wait 41% longer. With the change below, **it was 5% longer**, and the CPU is within the spread of the runs. [The last measurement](earlier-figures.md#what-030s-fixes-cost), near the release, gave 4%.

## The cause

The lab shows the same: `forkline lab incident --share 0.1 --seed 95101 --set warmup=30 --set measure=20 --coordinators 3`. The benchmark's tools use POST, so `uncached` plays no part.

All of its tools share one address, and since [HE2](bugs/HE2.md) a server that takes writes goes by the proved load. A proof is complete when the slowest call has ended, which here takes up to 10 s.
Guesses could pass it by a tenth, and writes that waited above it stopped them. So the window grew by a few percent in each such round, where a reply of 0.3 s used to widen it.

The proof is there for stale counts and dropped calls. Both are unlikely if one path has answered 16 calls in a row, sent over at least 0.2 s. The least load that those met now stands in until the proof is due, at a server that has not been seen full.

| In the lab | p50 at a share of 0.1, s | At 0.02, s |
| --- | --- | --- |
| 76b0e516 | 8.06 | 8.57 |
| f10e648e | 10.45 | 12.03 |
| No cap on guesses, with writes still going by the proof | | 10.18 |
| The streak, as chosen | 8.56 | 9.87 |
| A streak of 8 calls in 0.1 s, which a stale count can outlast | | 9.63 |

We had expected the cap on guesses to be all of it. It was about half. The rest of the gap is the wait for the streak: to believe one reply is HE2.
`RisingLoadTest` counts the guesses, and failed before.
