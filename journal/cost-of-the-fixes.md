# What the fixes cost

76b0e516 and f10e648e ran alternately on a quiet machine of 32 cores, three times each: `bench incident --modes speculative --share 0.1 --seed 95101 --warmup 30 --measure 20 --workers 3`. Every run checked 11,177 workflows, with no mismatch and 8 doubts.

| Build | p50, s | p99, s | Share of the ceiling | Calls | CPU a step, ms |
| --- | --- | --- | --- | --- | --- |
| 76b0e516 | 8.10, 8.10, 8.11 | 16.4, 16.4, 16.5 | 0.90, 0.90, 0.90 | 13.8, 13.8, 13.7 | 1.44, 1.37, 1.41 |
| f10e648e | 10.45, 11.76, 11.44 | 20.8, 22.6, 21.9 | 0.70, 0.62, 0.64 | 11.7, 11.2, 11.4 | 1.64, 1.53, 1.46 |

**The median wait is 41% longer**, with fewer calls, so much of the gain from guessing is gone. The published figures are from earlier builds.

The cause is not traced. The first suspects are 4be0008a and 8ee74910, which hold guesses back for HE2, KN6, CR5 and CR6. They wait for a server to prove its load, so a longer warm-up may show less. Nothing shows yet that a fix needs so much.
