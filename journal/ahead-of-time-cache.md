# An ahead-of-time cache for nodes

**Problem.** A coordinator spends about 17 s of CPU before it is ready, and compiling takes a third of its first minute. From cold, the peak makes clients retry thousands of requests.
JDK 25's cache holds linked classes and the compilers' profiles, but no compiled methods. So it can only make compiling begin sooner.

## What a cache must hold

Three coordinators with 12 shards, two workers and the rig, on four cores of a busy machine. The load was 40 workflows a second for 15 s, at four times their speed, which overloads those cores while they are cold.
Each ran twice, alternately, so the waits are only leads.

| | Until ready, s | Coordinators' CPU until then, s | And under the load, s | p50, s |
| --- | --- | --- | --- | --- |
| No cache | 16.7, 19.3 | 48.5, 54.5 | 58.9, 78.5 | 7.3, 13.6 |
| Classes alone (`-XX:-AOTReplayTraining`) | 10.7, 11.8 | 28.6, 30.4 | 76.8, 69.0 | 13.6, 11.3 |
| **Classes, and profiles from a run under load** | 12.9, 13.1 | 35.2, 37.4 | 57.5, 56.7 | 7.6, 6.6 |

We had hoped that a cheap rehearsal would do. But with classes alone a node is ready sooner and colder, since its slow start had been warming it. So the training needs a real cluster under load.
It takes about 230 s of CPU, and gives files of 113 MB and 48 MB. An idle node's memory is about the same with them: 275 MiB against 294 for a coordinator, and 110 against 107 for a worker.

## At the peak, from cold

36e95d09 without and with the caches, alternately, on one machine of 32 cores, where training took 53 s: `forkline bench incident --modes speculative --rate 1700 --workers 12 --tool-processes 8 --warmup 15 --measure 20 --seed 123801`.
So the waits are of arrivals 15 to 35 s after the first. Each run checked 59,934 workflows, with no mismatch.

| Run | Requests retried | p50 / p99, s | CPU a step, µs | Cores waited for the host, s |
| --- | --- | --- | --- | --- |
| 1, without | 16,487 | 14.3 / 26.1 | 1,005 | 16 |
| 1, with | **0** | 10.3 / 21.1 | 821 | 4 |
| 2, without | 14,745 | 14.9 / 27.8 | 955 | 20 |
| 2, with | **0** | 10.5 / 21.5 | 802 | 11 |
| 3, without | 3,791 | 10.5 / 21.6 | 794 | 110 |
| 3, with | 12,254 | 16.3 / 27.9 | 836 | 207 |

On a quiet host the caches end the retries, and a cold step costs a sixth less. The third pair, on a busy host, went the other way. Runs without also timed some failovers afterwards, which their last column includes.
The goal of a wait within a tenth of the usual 8.4 s after 15 s is missed: it is a quarter longer.

## Who trains

| Option | Result |
| --- | --- |
| The first build or the first start | Two minutes more for each, to save seconds |
| In the background, after the first start | Not built. A hidden cluster of 2 GB would run on a production machine, just when its node is cold. A service's user cannot write to the install anyway. |
| Each node records its own first run | Not built. Recording made a start 40% longer in one run, the files would have to be written as the node stops, and workers have no disk. |
| **`bin/release` and the image, by `forkline train`** | Chosen. |

So **a checkout has no cache until someone runs `forkline train`**, and loses it at each build. An archive's cache serves only the JDK build that made it. The same command makes another.

## Hazards

| Hazard | What we saw | Rule |
| --- | --- | --- |
| Old classes after an upgrade | JDK 25.0.3 took a cache although one of its jars had changed in size and time. | A cache's name is a digest of the jars and the JDK, which each start works out anew. A user's predictor is left out of the training. |
| Another processor | A cache can hold adapters in machine code. We had no second kind of processor to try. | Both training and nodes switch those off. |
| A cache that is silently unused | `ReleaseTest` found it unmapped on a machine of 128 GiB. Half of that is too much for compressed pointers, with which it had been trained. | A coordinator's default heap stops where those do, near 31 GiB. The test looks for the mapping. |

The image has not been built here, for want of Docker.
