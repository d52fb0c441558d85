# What the merge and the new mechanisms cost

The work that had been set aside took 515 µs a step with six shards, against 710. It came back with 24 shards, and without its changes to replication and to the worker's HTTP.
The gate, the copies of reads and pools' orders were replaced at the same time. The goal was no longer a wait than 4cd04b30's, and less CPU. The first runs at the peak showed neither, and [later ones](#at-the-peak-again) show both in two pairs of three.

## At the peak

`4cd04b30` and `49e82299` ran alternately on one 32-core machine: `forkline bench incident --modes speculative --rate 1700 --workers 12 --warmup 70 --measure 40 --seed 104011`.
Each run checked 186,527 workflows, with no mismatch. The host was busy: the last column is how long the machine's cores waited for it.

| Run | p50, s | p99, s | CPU a step, µs | Of that, workers | Requests retried | Cores waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1, `4cd04b30` | 13.17 | 31.05 | 796 | 203 | 318,919 | 266 |
| 1, `49e82299` | 10.73 | 22.38 | 798 | 324 | 18,137 | 32 |
| 2, `4cd04b30` | 8.40 | 16.99 | 676 | 203 | 23,810 | 1 |
| 2, `49e82299` | 8.89 | 17.96 | 602 | 181 | 17,108 | 6 |
| 3, `4cd04b30` | 8.58 | 17.58 | 761 | 211 | 154,521 | 242 |
| 3, `49e82299` | 9.56 | 19.17 | 802 | 331 | 22,445 | 26 |

Only the second pair had a quiet host, so the others' times are void. In it, a step cost 11% less, and the wait was 6% longer.

Two things were [traced later](where-the-time-goes.md#two-riddles). Workers took 1.6 times the CPU in two of the three later runs, which a busy host did not do to 4cd04b30's workers.
And the later build's wait was still falling at the end of each run, with fewer calls for each workflow, so it may guess less for longer after a cold start. Scouts [do too](changed-checks-0.4.md).

## At a tenth of the peak

`4cd04b30` and `2b6af956`, alternately, on a quiet host: `forkline bench incident --modes speculative --share 0.1 --workers 3 --warmup 30 --measure 20 --seed 104012`.
Each run checked 11,407 workflows, with no mismatch. Here the goal is met: the median wait is the same or shorter, and a step costs a third less.

| Each of three runs | p50, s | p99, s | Calls for each workflow | CPU a step, ms |
| --- | --- | --- | --- | --- |
| `4cd04b30` | 8.44, 8.51, 9.37 | 17.2, 17.2, 19.1 | 13.7, 13.4, 12.6 | 1.48, 1.52, 1.52 |
| `2b6af956` | 8.51, 8.32, 8.38 | 17.3, 17.0, 17.1 | 13.8, 13.8, 13.8 | 1.10, 1.02, 0.97 |

These measure all the changes together. What each new mechanism costs by itself is in its own entry.

## At the peak again

`4cd04b30` and `b3ecb9ae`, alternately, on one 32-core machine, with the first command above, `--tool-processes 8` and the seed 130077. [Eight servers](where-the-time-goes.md#workers-that-took-16-times-the-cpu) keep the workers from the search for ports.
Each run checked 187,350 workflows, with no mismatch.

| Run | p50, s | p99, s | CPU a step, µs | Of that, workers | Requests retried | Cores waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1, `4cd04b30` | 8.65 | 17.71 | 867 | 238 | 93,156 | 33 |
| 1, `b3ecb9ae` | 8.41 | 17.06 | 626 | 180 | 12,174 | 6 |
| 2, `4cd04b30` | 8.55 | 17.38 | 808 | 230 | 103,741 | 54 |
| 2, `b3ecb9ae` | 8.41 | 17.01 | 670 | 189 | 25,542 | 10 |
| 3, `4cd04b30` | 59.9 | 97.3 | 1,878 | 370 | 762,470 | 1,508 |
| 3, `b3ecb9ae` | 26.7 | 55.9 | 761 | 197 | 399,993 | 669 |

The third pair is void: the host was short of CPU, and both builds fell far behind. In the other two the wait is 2 to 3% shorter, and a step costs 17 to 28% less, though the older build's cores waited longer for the host.
Clients still retry over 10,000 requests from cold on one machine. These measure all the changes together.

## After the redesigns

`4cd04b30` and `4f5a945e`, alternately, with the same command, `--patience 90` and the seed 150311. The later build had its ahead-of-time caches and 12 shards.

| Run | p50, s | p99, s | CPU a step, µs | Requests retried | Cores waited, s |
| --- | --- | --- | --- | --- | --- |
| 1, `4cd04b30` | 25.6 | 62.1 | 1,008 | 646,472 | 550 |
| 1, `4f5a945e` | 8.57 | 17.27 | 666 | 7,093 | 529 |
| 2, `4cd04b30` | 8.58 | 17.38 | 681 | 44,080 | 1 |
| 2, `4f5a945e` | 8.45 | 17.12 | 524 | 0 | 9 |
| 3, `4cd04b30` | 8.59 | 17.40 | 689 | 37,090 | 7 |
| 3, `4f5a945e` | 8.47 | 17.11 | 566 | 0 | 22 |

The first pair is void. In it, 0.3 reported 4,079 mismatches, among which it counts late workflows. The other five runs each checked 187,396 with none.
**The cost is 0.77 and 0.82 of 0.3's, and the goal was 0.4.** The earlier pairs gave 0.72 and 0.83, on a host where 0.3 itself cost a fifth more.

So the redesigns' sum was timed against `ca876437`, just before them, with `--measure 30` and the seed 150312. Each run checked 170,172 workflows, with no mismatch.

| Pair: before; after | CPU a step, µs | p50, s | Requests retried | Cores waited, s |
| --- | --- | --- | --- | --- |
| 1 | 713; 604 | 8.97; 8.36 | 95,000; 0 | 104; 5 |
| 2 | 709; 564 | 8.64; 8.35 | 85,417; 0 | 110; 4 |
| 3 | 634; 573 | 8.44; 8.34 | 8,612; 0 | 3; 10 |

Only the third pair was quiet on both sides. **Together they save about a tenth,** where the estimates came to about two fifths.
