# What the redesigns have gained together

467f7b0b and bf883822 ran alternately on a quiet machine of 32 cores: `bench incident --modes speculative --workers 6 --warmup 100 --measure 40`, seeds 72001 to 72003.
The rows ran side by side, on 16, 6 and 10 cores. No run had a mismatch. The host was short of CPU during the new build's third run, so that run's CPU is void.

| Workflows a second; shards | Build | CPU a step, µs | p50, s | p99, s |
| --- | --- | --- | --- | --- |
| 400; 24 | Old | 1,599, 1,614, 1,514 | 8.22, 8.24, 8.29 | 16.91, 16.79, 16.65 |
| | New | 878, 862, (1,132) | 8.29, **8.41**, 8.40 | 17.09, 17.07, 16.76 |
| 25; 24 | Old | 6,094, 6,088, 5,394 | 8.43, 8.28, 8.29 | 17.06, 17.60, 18.04 |
| | New | 5,022, 5,157, (6,548) | 8.45, 8.32, 8.35 | 16.79, 17.61, 17.97 |
| 400; 6 | New | 703, 691, (882) | **8.46, 8.50, 8.56** | **17.79, 17.22, 17.27** |

So a step costs 0.54 of the release's, where the goal is 0.25, and 0.84 at a light load, where it is a third. Six shards give 0.43, but wait 3% longer at p50, which the goal does not allow. That run also had fewer cores.

An idle cluster of three coordinators and three workers, on 6 cores and a minute after its start, took 0.46, 0.48 and 0.47 cores with about 278 threads a node. 15e726cd took 0.36, 0.37 and 0.35 with about 190.

## `overhead` is no worse

One run on a busy machine had a gap of 140 ms at p99, where the release published 45 to 66. So 467f7b0b and 576860d6 ran `bench overhead --workers 3 --rate 1250 --warmup 40 --measure 20` on 10 cores each, with one load generator's code. No run had a mismatch.

| Seed; machine | Gap p99, ms: old; new | Gap p50, ms | CPU a step, µs |
| --- | --- | --- | --- |
| 8102; side by side, with nothing else | 136; 98 | 9.6; 8.3 | 457; 282 |
| 8103; the same, but its host was short of CPU | 1,631; **144** | 77; 9.5 | 475; 278 |
| 8101; one after the other, beside overloaded cores | 405; 79 | | 431; 245 |

The new build is better in each pair. But neither reached the published 45 to 66, so that figure needs a machine to itself. A run with no ticks hit our time limit, and gave nothing.

## After the second pass

467f7b0b and fa9e6ba6 ran alternately in the same way, with `--warmup 90 --measure 30` and seeds 74001 to 74003, on a quiet host. Each had its default shards, 24 and 6. No run had a mismatch.

| Workflows a second | Build | CPU a step, µs | p50, s | p99, s |
| --- | --- | --- | --- | --- |
| 400 | Old | 1,570, 1,566, 1,505 | 8.21, 8.25, 8.22 | 16.56, 16.84, 16.50 |
| | New | 535, 574, 583 | 8.23, 8.26, 8.26 | 16.64, 16.75, 16.64 |
| 25 | Old | 6,329, 5,917, 5,788 | 8.09, 8.33, 8.16 | 18.35, 16.78, 15.88 |
| | New | 3,223, 3,412, 3,297 | 8.17, 8.44, 8.16 | 18.65, 17.01, 15.99 |

That is 0.37 against a goal of 0.25, and 0.56 against a third. Two minutes after its start, an idle default cluster took 0.12, 0.13 and 0.14 cores with 95 to 102 threads a coordinator. The release took 0.36, 0.37 and 0.33, with 272 to 281.
The new build was not timed at 24 shards. In three alternating runs of 82f017be, `overhead`'s gap at p99 was 70 to 74 ms against the release's 117 to 126, so it has not got worse.

Raft without applying is about a tenth of a step, so we did not measure a skeleton of one log for each node. [Ticks of 16 ms](ticks.md#ticks-of-16-ms) came later, and save about 30 µs more.

## The final figures

ead43d26 ran alternately with 467f7b0b and the baseline, 3b066e85, on a machine of 32 cores, with seeds 86001 to 86003. Each build's `up --workers 6` started a cold cluster, and ead43d26's
`bench NAME --modes speculative --dir DIR` drove it. The first four rows ran side by side. No run that ended had a mismatch, or a doubt without a lost reply.

**The host was short of CPU in all three of the old builds' rounds**, which ask more of it. That inflates their CPU and their waits, so these pairs flatter the new build. We had packed too many rows together.

| Workload, rate; cores; warm-up + measured, s | Build | CPU a step, µs | p50, s | p99, s | Cores stolen |
| --- | --- | --- | --- | --- | --- |
| `incident`, 400; 14; 90 + 30 | 467f7b0b | **Did not end**, 1,633, 1,664 | -, 32.67, 8.77 | -, 66.65, 17.81 | -, 5.7, 3.7 |
| | New | 518, 505, 516 | 8.47, 8.49, 8.43 | 16.84, 17.29, 16.97 | 0.7, 0.2, 0.1 |
| `incident`, 25; 5; 75 + 40 | 467f7b0b | 11,066, 9,398, 7,928 | 11.06, 8.82, 8.38 | 23.05, 17.20, 17.81 | 1.3, 1.6, 1.2 |
| | New | 4,098, 3,637, 3,724 | 8.36, 8.27, 8.29 | 16.43, 17.25, 16.67 | 0.2, 0.1, 0 |
| `triage-tls`, 100; 8; 75 + 30 | 467f7b0b | **None of three ended** | | | |
| | New | 1,273, 1,269, 1,358 | 8.55, 8.79, 8.59 | 17.60, 17.53, 17.84 | 0.4, 0.1, 0.1 |
| `incident`, 50; 5; 70 + 40 | Baseline | 6,906, 6,723, 6,951 | 32.59, 8.41, 8.28 | 58.59, 16.93, 17.24 | 1.2, 1.0, 0.6 |
| | New | 2,262, 2,087, 2,212 | 8.33, 8.23, 8.36 | 16.72, 16.83, 17.17 | 0.3, 0.1, 0 |
| `incident`, 400, 24 shards; 12; 90 + 30 | New | 778, 661, 650 | 8.46, 8.59, 8.43 | 16.72, 17.38, 16.89 | 4.6, 1.5, 1.0 |

A run that did not end was stopped 115 s after its last arrival. The `triage-tls` logs ended in stack traces, which we did not keep, so their cause is unknown.

| Goal | Result |
| --- | --- |
| A quarter of the CPU at 400 a second | **Missed.** 0.31 in the two pairs. Against the release's 1,505 to 1,570 on a quiet host, above, it is 0.32 to 0.34, which is the fairer figure. With 24 shards it is 0.41 to 0.52. |
| Waits within 2% there | **Not shown, and probably missed at p50.** No pair is sound. On other seeds and a quiet host, the release had 8.21 to 8.33 s, so the new build is 1.2% to 3.4% over. Ticks of 16 ms and [a longer linger](rounds.md) both came since the last pairs that were within 1%. |
| A third at 25 a second | **Missed.** 0.37 to 0.47 in the pairs, and 0.57 to 0.71 against the release's quiet runs, which had a longer warm-up. |
| A third on `triage-tls` | **Not shown.** |
| No pause over 50 ms | **Missed.** In the last minute at 400 a second, the coordinators' median was 28 to 31 ms, and their longest **77**, 43 and 43. The workers' median was **51 to 63**, and their longest **306, 175 and 164**. The release's longest were 140 and 184, and 175 and 234 in its workers. |
| 26 KB written a step | 12.0, 12.2 and 13.6, against 31.1 and 37.9. That counts what the row's cores sent to the block device. |
| Idle: 0.1 cores, and 100 threads | **0.145, 0.144 and 0.150 cores**, with 95 to **101** threads a coordinator. The release took 0.44, 0.55 and 0.41, with 275 to 289. Each had three workers, was two minutes old, and shared the cores of the row at 25 a second. |
| One shard carries 1,000 a second | **Missed.** See below. |

`bench overhead --rate 1250 --warmup 40 --measure 20`, with 3 workers, ran on both builds at once, on 10 cores each. The new build is better in each pair, but its gap at p99 passed 100 ms twice.

| | 467f7b0b | New |
| --- | --- | --- |
| CPU a step, µs | 407, 430, 426 | 275, 250, 247 |
| Gap p50, ms | 45.3, 10.8, 11.7 | 11.3, 8.5, 7.8 |
| Gap p99, ms | 398, 128, 140 | **137, 103**, 78 |
| Memory for a held workflow, KB | 27, 34, 24 | 13, 15, 16 |

One shard ran at 559f4689 on another machine, with all nodes and the rig on 10 cores, after a ramp. Each row is one audited run, with no mismatch.

| Offered a second; cores that a coordinator is told of | Ended a second | Guessed calls a step | p50 / p99, s |
| --- | --- | --- | --- |
| 600; 3 | 594 | 0.36 | 8.17 / 17.04 |
| 1,000; 3 | **706** | 0.13 | 17.47 / 28.59 |
| 1,000; 8 | 974 | 0.16 | 14.24 / 26.66 |

So it carries 600 at the usual wait, and nearly 1,000 only by shedding guesses. Much of the gain in [the earlier pair of runs](one-shard.md) may have come from the collector's added threads.
