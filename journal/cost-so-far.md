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

**`overhead` may have got worse.** One run on a busy machine had a gap of 140 ms at p99, where the release published 45 to 66. Six alternating runs were meant to settle that, but all hit a time limit that we had set too low.
Try `Cadence.LONGEST_MILLIS = 0` beside it.
