# Figures of earlier builds

The page of benchmarks keeps only the latest figure of each kind. These comparisons were cut from it.

## Neighbours

How much the quiet namespace's p99 grew, in seconds. The last two columns are of builds between `0d416cf` and `d936a54e`.

| Load | 0.1.0, on 4 cores | At its own size | At ten times that |
| --- | --- | --- | --- |
| `waiting` | | 0.28 | **0.58** |
| `big-reads` | 30, and two nodes exit | 0.46; **0.61** on 4 cores | 0.40 |
| `too-wide` | 16.7 | 0.22; **0.62** on 4 cores | 0.33 |
| `wide-reads` | 22.7 | 0.22; **0.87** on 4 cores | **0.62** |
| `wide-writes` | | 0.02 | 0.06 |
| `slow-readers` | | 0.22 | **0.78 to 1.70** |
| `expressions`, on 4 cores | 20.8 | 0.18 | 0.06 |
| `shared-doubt` | | 0.00 | 0.13 |
| `overload`, on 4 cores | 38 | **0.57, 0.79** | Not run |

## Overhead

The baseline ran on another machine, with seeds 961 to 963, at `--rate 600` and with its own rig. A step is cheaper at a higher rate.

| Three runs each | Baseline, `3b066e8` | `9bf83ab` | Goal |
| --- | --- | --- | --- |
| Steps a second, of a Poisson 15,000 or 7,200 offered | 7,213, 7,201, 7,259 | 14,927, 15,148, 14,947 | 15,000 |
| CPU a step, all nodes, ms | 0.588, 0.615, 0.601 | 0.355, 0.342, **0.375** | 0.37 |
| Gap between steps, p99, ms | 26, 27, 27 | 52, 45, 66 | 100 |
| Gap, p50, ms | 0.8 | 6.8, 6.4, 7.0 | |
| Resident memory for each of 5,000 held workflows, all nodes, KB | 41, 36, 37 | **31, 38, 42** | 20 |

**`incident` costs more than it did in 0.1.0.** At 200 workflows a second with six workers, on one 8-core machine, a step took 2.12 and 2.22 ms in two builds shortly before `aa6ed69b`, against 1.75 and 1.78.
With 48 workers at 120 a second, it took [3.04 ms against 3.89](filling-workers.md).

## The page as it stood before release 0.3.0

Every run checks each workflow against a serial oracle, and each write against the tools' own record.
Workloads describes the traffic and the options. The machines are virtual AMD EPYC cores, whose speed varies
from one to the next. A goal that is missed is in **bold**.
**Most figures are from earlier builds, and have not been measured again on this one.** Each is of release 0.1.0 or before unless it names a later commit. Files under `journal/`, in a checkout, have the single runs.

### The operator's wait

`forkline bench NAME --modes MODE --seed N` at `75a659c`, with seeds 901 to 903, which nothing was tuned on. Each mode and seed had an 8-core
machine to itself, with 3 coordinators, 12 workers, the tools and the load. The load was a tenth of peak; three minutes were discarded, and
five measured. Settings were the defaults, except for a `disk_budget` of 1 GiB. Ranges span the three seeds. None of these runs had a mismatch, and
every doubt followed a reply that the tool lost. Serial runs took at most 1% longer than the tools' own time.

| Workload | p50 / p99 wait, s | Times shorter than serial, p50 | p99 | Calls, times serial | Goal |
| --- | --- | --- | --- | --- | --- |
| `chain` | 11.4 / 23.1 | 2.04-2.05 | 1.93-1.94 | 1.57-1.58 | 2.0 / 1.8, at 1.6 |
| `rejoin` | 9.3 / 16.9 | 2.52-2.53 | 2.62-2.65 | 1.27 | 2.4 / 2.3, at 1.3 |
| `incident` | 8.1 / 16.6 | 2.23-2.24 | 1.98-2.00 | 1.30 | See below; at 1.35 |
| `noise`, against `parallel` | 23.4 / 44.5 | 1.00 | 1.00 | 1.00 | Within 2% |

`incident` is 1.52 to 1.53 times shorter than `parallel`, against a goal of 1.4. With every guess right it would be 2.44 times shorter than
serial. It reaches 91% of that ratio, against a goal of 90%; if the gain is the ratio less one, it reaches **86%**.

`467f7b0b` and `e30f36b8` ran once side by side, on 5 cores each: `forkline bench NAME --modes speculative --share 0.015 --warmup 70 --measure 50 --seed 38106`.
The goal is a wait within 2%.

| p50 / p99 wait, s; calls for each workflow | `chain` | `incident` |
| --- | --- | --- |
| `467f7b0b` | 13.48 / 26.97; 19.98 | 8.37 / 17.73; 13.14 |
| `e30f36b8` | 13.51 / 27.21; 20.13 | 8.49 / 17.66; 13.39 |

#### Realistic runbooks

`forkline bench NAME --modes parallel,speculative --together --seed N`, on 3 coordinators and 3 workers, with builds between `ae54dc30` and `e30f36b8`.
Each row is one run, on a seed that nothing was tuned on, and none had a mismatch. A figure is how many times shorter the wait is than `parallel`'s with no
opt-in, at p50 / p99. Calls and tool time are multiples of that run's.

| Workload | Seed | Result | Calls; tool time | `parallel` with the same opt-in | Goal, and its calls |
| --- | --- | --- | --- | --- | --- |
| `triage` | 38101 | **1.24 / 1.10** | 1.14; 1.25 | | 1.3 / 1.2, at 1.2 |
| | 38103 | **1.19 / 1.12** | 1.12; 1.21 | | |
| `triage-advised` | 38101 | **1.40 / 1.35** | 1.25; 1.26 | 1.04 / 1.00 | 1.45 / 1.45, at 1.35 |
| | 38103 | 1.47 / 1.48 | 1.34; 1.40 | 1.04 / 1.03 | |
| `triage-prepared` | 38103 | **7.91 / 1.76** | 1.11; 1.13 | 7.95 / 1.35 | 8 / 1.8, at 1.2 |
| `remedy` | 38101 | **1.03** / 1.01 | 1.05; 1.06 | | 1.1, at 1.2 |
| | 38102 | **1.09** / 1.03 | 1.12; 1.16 | | |
| `remedy-advised` | 38102 | **1.34** / 1.07 | 1.08; 1.11 | 1.28 / 1.03 | 1.4, at 1.2 |
| `remedy-prepared` | 38102 | 2.35 / 1.27 | 1.09; 1.13 | 2.14 / 1.17 | 2.3, at 1.2 |
| `incident-prepared` | 38104 | 6.38 / 2.78 | 1.12; 1.14 | 6.40 / 2.46 | 6 / 2.5, at 1.15 |
| `unseen` | 38105 | 2.41 / 1.87 | 1.02; 1.03 | | 2, at 1.4 |
| `aftermath` | 38101 | 1.43 / 1.28 | 1.76; 1.74 | | 1.35, at 1.9 |
| | 38103 | **1.34** / 1.20 | 1.65; 1.63 | | |
| `storm-fresh` | 38104 | **1.30 / 1.16** | 0.91; 1.00 | 1.11 / 1.08 | 1.4 / 1.35, at 0.95 |
| `declare-advised` | 38105 | 2.94 / 2.52 | 1.00; 1.00 | 2.96 / 2.54 | 2.5, at 1.0 |
| `brownout`, with 1,507 429s against 1,562 | 38104 | 1.02 / 1.00 | 1.02; 1.03 | | 1.0 at p99, at 1.1; three times the 429s |

The runs of one seed shared a cluster. Seed 38104 had 10 cores, at 0.5% of peak, with 100 s discarded and 240 s measured; `brownout` had 1%, 60 s and 180 s. The others had 4 cores,
at 5 workflows a second, with 1 to 3 minutes discarded and 3 to 10 measured. Those cores were about 90% busy, except for seed 38102.

In the lab, **one seed of `brownout` still gives about seven times `parallel`'s 429s**. Beside the runs of seed 38104, **`chain` gained only 1.08**, since it
made almost no guess for its first five minutes. `journal/missed-waits.md` has what was tried for each miss.

#### Outages and storms

The next two tables are of `c2e2663` with seed 911, one run each, on 10 cores of a busy machine. Both outages are held against one `parallel` run without declared limits.

| `outage`, against `parallel` | Limits declared | Not declared | Goal |
| --- | --- | --- | --- |
| Before the fall: times shorter at p50, in each 30 s | 1.53-1.61 | 1.45-1.54 | 1.3 |
| During it: p99, in the worst 30 s | 1.00 | 1.00 | 1.05 at most |
| During it: calls, in the worst 30 s | 1.01 | 1.01 | 1.10 at most |
| 60 to 90 s after it: times shorter at p50 | 1.52 | 1.45 | 90% of the gain |
| That as a share of the ratio before; of the ratio less one | 94%; **85%** | 94%; **84%** | |
| Confirmed calls' mean queueing at the tool; 429s | None | **1.1 ms; 29**, where `parallel` had 0.4 ms and 9 | No more |

A run on 5 cores was short of CPU: it was slower than `parallel` before the fall, at 0.84 to 0.92, and met 2,905 429s.

In the lab, guesses stop 2 to 3.5 s after the fall begins, against a goal of 5. With `--guessing '{"unlimited":true}'`, on roomy tools at 3% of
peak, the outage makes 5 to 7.5 times the confirmed calls, and p99 grows from 24 s to 119 s.

| `storm`, against `parallel` | Times shorter at p50 | p99, times as long | Calls | Shared pages |
| --- | --- | --- | --- | --- |
| Result | **1.11** | 0.96 | 1.09 | Each sent once |
| Goal | 1.2 | 1.03 at most | 1.10 at most | Once |

Most of a storm's workflows wait behind the burst's real work, which no guess removes. In a model of the queues, even guesses that are always right give 1.20.

#### Small tools that declare no limit

In 500 cold lab runs at `9b560184` (`bin/forkline lab sweep --runs 500 --seed 60001`), the median wait was within 1.05 times `parallel`'s in 496, and at worst 1.65 times.
**The p99 was over 1.3 times in 7 runs, and at worst 2.56 times. Twelve runs had more writes in doubt than `parallel`**, with 266 against 231 in all.
One run failed workflows where `parallel` did not, through a storm of retries (`journal/retry-storm.md`) that later builds prevent. **Of 16 runs at a server that a burst overwhelms, one still failed 8 workflows against 6.**

On 40 warm servers that were half idle, guessing saved 40% of the mean wait, and 41% with their limits declared.

The next table is of real processes at `03edccef`, from cold, on one server of 20 slots: `bin/forkline bench NAME`, with one seed. No workflow failed or was in doubt.

| p50 / p99 wait, s | `crowd` | `overflow` | `rush` | `drops` |
| --- | --- | --- | --- | --- |
| `parallel` | 5.1 / 6.1 | 6.2 / 7.6 | 41.9 / 47.3 | 5.1 / 6.0 |
| `speculative` | 5.1 / 6.6 | 4.5 / 8.0 | 42.4 / 48.1 | 3.3 / 5.7 |

#### Other opt-ins

These ran on real processes, on one 8-core machine, with builds between `18ce84de` and `1868c44b`. **All but one ran below the tenth of peak that the goals name**, since that did not fit the machine.
A figure is how many times shorter the wait is, at p50 / p99, and calls are a multiple of serial's. The named files have the commands.

| Opt-in and workload | Share of peak; seeds | Against | Result | `parallel` with the same opt-in | Goal |
| --- | --- | --- | --- | --- | --- |
| Sharing (`journal/shared-reads.md`), `storm-moment` | 2%; 3 | `parallel` | 1.52-1.62 / **1.34**-1.54, at 0.51 | 1.33 / 1.33 | 1.45 / 1.35, at 0.65 |
| Its half minutes with a burst | | `parallel` | **1.31-1.39** at p50 | 1.25 | 1.5 |
| It, with no read shared that decides a remediation | 2%; 1 | `parallel` | 1.55 / 1.18, at 0.71 | | |
| Sharing, `incident-moment` | 10%; 1 | Serial | 3.43 / 2.16, at 0.52 | | 2.7 / 2.1, at 0.8 |
| The same | 2%; 1 | Serial | 2.74 / 1.96, at 0.69 | 2.07 / 1.53 | |
| Sharing, thirty alerts on a real Prometheus, with the shipped example | 3 rounds | `parallel` | 1.94-2.25 at p50 | 2.07-2.53 | 1.8 |
| Prepared (`journal/preparations.md`) `incident`, when only 30% fire, on tools with no room | 0.8%; 3 | Unprepared | **0.3% to 1.7% longer** at p50 | | No longer |
| Priority (`journal/priority.md`), `storm`, with a tenth `high` | 4%; 1 | No priority | Their p99 falls by 39%, and the whole rises by 2.8% | | 35%; 3% |
| Jobs (`journal/shareable-workloads.md`), `searches` | 2 a second; 3 | `parallel` | 1.69-1.70 / 1.32-1.41 | | 1.55 at p50 |

With no opt-in, the six runbooks of `public` gain 1.08 to 1.13 over `parallel` at p50, and 1.32 to 1.36 at p99.

#### What the gain depends on

These come from `forkline lab` at `8bc4b02f`, which runs the real leader, planner and guard in virtual time. The data has every point.

| Odds of the usual answer | 20% | 35% | 50% | 65% | 80% | 95% |
| --- | --- | --- | --- | --- | --- | --- |
| `chain`: times shorter at p50 | 1.00 | 1.00 | 1.01 | 1.55 | 1.99 | 2.48 |
| `chain`: calls | 1.01 | 1.02 | 1.02 | 1.48 | 1.56 | 1.26 |
| `rejoin`: times shorter at p50 | 1.00 | 1.01 | 1.82 | 2.24 | 2.52 | 2.65 |
| `rejoin`: calls | 1.01 | 1.02 | 1.43 | 1.39 | 1.25 | 1.11 |

| Run of one `incident` runbook, for one service | 1st | 2nd | 3rd | 5th | 10th | 20th |
| --- | --- | --- | --- | --- | --- | --- |
| Times shorter at p50; the ceiling is about 2.4 | 1.40 | 1.93 | 2.03 | 2.18 | 2.27 | 2.24 |

With less traffic, `chain` meets more services that it has not seen, and falls short of 2. It gains 1.95 at 2% of peak in the lab, and 1.97 to 1.98
on a real cluster at 5%, with halved times and a warm-up of two minutes.

#### Real Prometheus replies

`bin/test -pl e2e -am -Dtest=PrometheusGain [-Dlimit=100]` runs the `upstream-outage` example against a real Prometheus, behind
a delay with a median of 500 ms. One run each, on a busy machine.

| `max_concurrency` | Mean wait: serial, parallel, speculative | Gain | Queries |
| --- | --- | --- | --- |
| 10 | 2.96, 3.04, 1.79 s | 1.66 | 1.10 |
| 100 | 3.04, 3.01, 1.58 s | 1.93 | 1.16 |

### Scale

`bench incident` on separate 8-core machines with mutual TLS, one run each. A software tunnel took about a fifth of each machine, and the load was dealt over
12 or 18 namespaces. The first row had a `disk_budget` of 4 GiB, and workers with the quick compiler only. The other two are older, with `-Xmx8g` and 2 GiB.

| Commit | Load | Coordinators; workers | Measured for | p50 / p99 wait | Over a tenth of the load; goal 5% | Checked |
| --- | --- | --- | --- | --- | --- | --- |
| `c2e2663` | 1,700 a second | 6; 600 processes | An hour, with the faults below | 8.39 / 17.59 s | 0.6% / 2.4% | 6,113,894 |
| `478dbd9` | 4,500 a second, 41,700 live | 18; 600, five to a process | 6 min | 8.92 / 18.48 s | 4.5% / 3.6% | 2,023,800 |
| Near `0e5e3a9` | 1,700 a second | 6; 1,008 processes | 2.5 min | 9.09 / 18.71 s | 4.0% / 2.8% | 407,943 |

Every workflow that was checked was right. **The hour's verdict was still a failure**: the small budget had dropped the history of a settled doubt, and
that commit's benchmark stopped at the 410. So about 3,100 workflows that had been in doubt were not audited, and nor were leftover writes.

Over the hour the coordinators were about 55% busy. Each heap's floor stayed at 0.7 to 1.3 GiB, and each disk at 4.4 to 6.3 GiB.

| During that hour | Result | Goal |
| --- | --- | --- |
| A coordinator is killed; paused; cut off | p99 of the workflows that it led grew by at most 0.8; 0.1; 1.1 s. No write in doubt. | 2 s; none |
| 60 workers are killed | 1,116 confirmed reads restarted: p99 0.25 s, at most 1.6 s. 12 of 1,770 guessed ones took over 2 s. | 2 s |
| The same | 207 writes in doubt, all on killed workers: 182 open at the tool, and 25 on their way | Only those |
| A machine with 60 workers is cut off | 1,038 confirmed reads restarted: p99 1.88 s, one in 2.7 s | |
| A coordinator is added; removed | Balanced after 38 s; 43 s. No 429. | |

The load generator left a silent node after 1.25 s. With its default of 5 s, requests to a paused node would lose that much.

Restarts were measured on one machine, and not again at peak (`journal/scale.md`), where an earlier build refused 1.2% of submissions and took up to 38 s.

| Three runs each | Result | Goal |
| --- | --- | --- |
| A rolling restart (`journal/failover.md`) of three 2-core coordinators, 45% busy | No 429, and a p99 of 17.8 to 18.9 s in the worst 15 s. Each node was ready in 27 to 34 s. **A stopping node's long polls get 503.** | No failed request |
| Ready after 25 s away (`journal/storage.md`) | 13.2 to 14.4 s with 4.5 GB stored; 13.1 s with 0.65 GB, in one run | Flat |

#### On one machine

These had 32 cores for the nodes, the tools and the load, and a host that was at times short of CPU.

| Run | Result | Goal |
| --- | --- | --- |
| CPU a step of `incident` at 400 and at 25 a second, with 6 workers; three runs of fa9e6ba6, alternating with 0.2 | **535 to 583 µs** against 1,505 to 1,570, and **3.2 to 3.4 ms** against 5.8 to 6.3. Waits were within 1.7%. | A quarter; a third |
| An idle default cluster, in the same runs | **0.12 to 0.14 cores**, and up to **102** threads a node | 0.1; 100 |
| 1,700 a second from cold, with 600 workers, as in `rigs/scale/cold-peak`; one run | **12,324 answers of 429.** p50 was 13.8 s for the first 15 s, **9.8 s** for the next, and then 8.3 to 8.4 s. | No 429; within 10% of 8.3 s after 15 s |
| 24 coordinators and 600 workers, idle; two runs | 3.5 to 3.6 cores, and 1.9 to 2.2 with 25 workers | |
| 3 coordinators grow to 24 and 96 shards, with 976 workers and TLS, at up to 800 a second | **It overloads the machine.** All 104,302 workflows were right, but submissions took up to 67 s, and 168 writes went in doubt for no lost reply. A second run did not end in time. | 5 s; none |

#### Sick machines at peak

One run of `299c3175` took 1,700 workflows a second of `incident` for 640 s, with TLS. It had 6 coordinators of 8 cores in three zones, and 300 workers in 12 processes on three machines.
All 1,089,320 workflows were checked and right, and none got a 429. The calm p99 was 17.3 s, and the goal is 1.25 times that.

| Fault | p99 of the worst 10 s of arrivals | The node is ready, after the fault ends |
| --- | --- | --- |
| A zone is cut off for 60 s, with 2 coordinators and 100 workers | 21.6 s, which is **1.25 times, with nothing to spare** | 27 s |
| A disk is held to 100 operations a second for 40 s | 18.2 s | 6 s |
| 32 busy loops run for 40 s | 17.6 s | |
| A coordinator loses power for 15 s | 18.4 s | 20 s |
| A coordinator is paused for 10 s | 18.3 s | 6 s |

The lost zone put about 750 writes in doubt. From cold, the median wait was within 10% of its usual 8.4 s after about 30 s. The coordinators used 20 cores and the workers 5.
**With the 300 workers in 300 processes, those three machines could not start cold at that load (`journal/filling-workers.md`).**

#### Capacity

| Coordinators of 2 cores, `parallel` mode, `c2e2663` | 3 | 6 | 12 | 24 |
| --- | --- | --- | --- | --- |
| Most workflows a second with p50 and p99 within 10% of unloaded | 480 | 960 | 1,680 | 2,880 |
| Of linear; goal 80%. One step of the search is 12 points. | | 100% | 88% | **75%** |

**400,000 live workflows were not approached.**

### Neighbours

`forkline bench neighbour` runs each heavy load beside a quiet namespace. A cell is how much the neighbour's p99 grew, in seconds, against a goal of 0.5.
Most are single runs on 8 cores, of builds between `0d416cf` and `d936a54e`. In none of them did a node exit, a write go in doubt, or the neighbour get a 429.

| Load | At its own size | At ten times that |
| --- | --- | --- |
| `waiting` | 0.28 | **0.58** |
| `big-reads` | 0.46; **0.61** on 4 cores | 0.40 |
| `too-wide` | 0.22; **0.62** on 4 cores | 0.33 |
| `wide-reads` | 0.22; **0.87** on 4 cores | **0.62** |
| `wide-writes` | 0.02 | 0.06 |
| `slow-readers` | 0.22 | **0.78 to 1.70** |
| `expressions`, on 4 cores | 0.18 | 0.06 |
| `shared-doubt` | 0.00 | 0.13 |
| `overload`, on 4 cores | **0.57, 0.79** | Not run |

In `overload`, which offers three times the capacity, accepted work took **1.27 and 1.37** times its tools' time, against a goal of 1.15. The cluster ended **76% and 80%** of what it can, against 90%.

`forkline bench tenants` at `9ce5ab69` ran once, at 100 workflows a second. With 10,000 namespaces in place of one, the idle cluster used 0.39 cores against 0.43, and restarted in 16.1 s against 16.5.
**A step cost 2.3 times as much**, against a goal of 1.2.

With 2,000 pools of two idle workers, three coordinators used 0.6 to 0.7 cores in all, on ten cores of one machine with no TLS. A step took no longer at p50 than with the cluster's own workers. `bin/test -pl e2e -am -Dtest=PoolCost` measures it.

### Overhead

`taskset -c 0-9 forkline bench overhead --workers 3 --rate 1250 --warmup 40 --measure 20`: three replicas with fsync, and 10 cores for the nodes, the tool and the load.
The machines were quiet, with 32 cores. The seeds were 5201 to 5203.

| Three runs each | `9bf83ab` | Goal |
| --- | --- | --- |
| Steps a second, of a Poisson 15,000 offered | 14,927, 15,148, 14,947 | 15,000 |
| CPU a step, all nodes, ms | 0.355, 0.342, **0.375** | 0.37 |
| Gap between steps, p99, ms | 52, 45, 66 | 100 |
| Gap, p50, ms | 6.8, 6.4, 7.0 | |
| Resident memory for each of 5,000 held workflows, all nodes, KB | **31, 38, 42** | 20 |

No run had a mismatch. Of that memory, 19 KB is live objects. The gap on an idle cluster is under 3 ms.
Guessing is on, but nothing here can be guessed, so only one workflow in eight is planned; `incident` costs over 1 ms a step.

On one 8-core machine, shortly before `aa6ed69b`, a step of `incident` took 2.12 and 2.22 ms at 200 workflows a second with six workers, and 3.04 ms at 120 a second with 48. `journal/cost-so-far.md` has later runs.

Scraping and tracing took 0.8% of the samples in a profile, against a goal of 3%. Three pairs of runs gave -3%, 0% and +22%, which cannot resolve it.

### Interfaces

Milliseconds, as the range of three runs' medians, on a fresh `up` cluster with an instant tool, at `20e01f0`.

| Workflow | Submit | Until it ends | Get | Events |
| --- | --- | --- | --- | --- |
| 3 steps | 11 | 28-30 | 8 | 8-9 |
| A 4 MiB output | 12-16 | 183-208 | 37-41 | 45-64 |
| A 2 MiB input | 93-119 | 118-153 | 19-29 | 18-27 |
| 2,000 steps | 224-301 | 3,604-4,713 | 22-26 | 22-34 |
| 1,000 items | 193-332 | 513-565 | 6-8 | 6-8 |

A command-line call took 0.6 to 0.9 s. With a million ended workflows, on a busy machine, a page of the list takes 22 to 84 ms,
and the console shows it in 291 ms. On 10 cores, a search by one or two labels takes a median of 16 to 74 ms (`rigs/bench/labels.mjs`).
Two labels that each fit half of them, and never the same one, take 103 ms, and that time grows with the history.

### Fault runs

The long runs of `forkline faults` had 110 workflows a second, which is 6% of peak, and the short ones 40.
`journal/fault-runs.md` has every run, the failed and void ones too, and what they found (`journal/bugs-found.md`).

| Run | Commit | Size | Verdict |
| --- | --- | --- | --- |
| `forkline sim` | `003819a4` | 1,001,000 new seeds | **Four failed (`journal/bugs-found.md`)**, on bugs that 0.2.0 mends. In three, a declared limit was passed by one call. In one, a read gave up 0.2 s before its `retry_for`. |
| The same | `266f25f2` | 60,000 new seeds | **One failed**, on a bug (`journal/bugs/F411.md`) that is mended. |
| The independent checker (`journal/promises-checker.md`), with four coordinators and `--deadly` | `adc051bf` | 47 episodes, 139 rules | **Four rules about time failed**, and three had no case. |
| One hour on one machine, with partitions, seed 7 | `c2e2663` | 418,413 workflows, 417 faults of 17 kinds | No violation |
| The same options for 12 min | `9bf83ab` | 83,562 workflows, 89 faults | No violation |
| Real power loss and partitions, on separate machines | `003819a4` | 19,800 workflows at 60 a second, on six coordinators; power cut from one, two and all of them, and from 100 workers; 2 partitions | No violation |
| 5 min on one machine; 7 min with an upgrade from 0.1.0 | `003819a4` | 18,000 and 25,200 workflows | No violation |
| Wrong clocks with failing disks; five replicas with partitions | `9bf83ab` | 39 and 31 faults | No violation |
| TLS; expiring history with wrong clocks | `c2e2663` | 40 and 30 faults | No violation |
| A second checker: restores, holds, resumes, tokens and alerts | `9bf83ab` | 6,531 workflows, 103 faults | Two of its rules fail, on behaviour that is now documented: a write made again after a restore, and a rerouted alert. The others hold. |

CI checks that each planted bug is caught. The tests killed 88% of 1,223 mutants of the leader and the worker's rules, when last measured.

### Sizing

Find your peak rate of workflows in this table. The sizes come from runs of `forkline bench incident` on separate
virtual machines (AMD EPYC, 4 GiB a core, TLS between nodes). A workflow there makes about 13 calls, with replies of 0.2
to 16 KB, and lives about 9 s. Smaller replies need less. A software tunnel took about a fifth of each machine's CPU, so
a real network should leave more room. Benchmarks has the runs.

| Workflows a second | Live | Coordinators | `shards` | Cores for workers | Basis |
| --- | --- | --- | --- | --- | --- |
| up to 100 | 1,000 | 3 of 4 cores | 6 | 4 | Fault runs at 110 a second |
| up to 500 | 5,000 | 3 of 8 cores | 6 | 24 | Derived, with one coordinator to spare |
| 1,700 | 15,000 | 6 of 8 cores | 24 | 80 | Run for an hour, at times with one coordinator down. All machines were about 55% busy. |
| 4,500 | 42,000 | 18 of 8 cores | 36 | 96 | Run with an earlier build, and 120 worker processes |
| more | | one of 8 cores for each 250 a second | a multiple of the coordinators | 2 to 5 for each 100 a second; see below | Not run |

| Resource | Allow | Why |
| --- | --- | --- |
| CPU | 8 cores for each 280 workflows a second | About 55% busy, which leaves room to lose one of six. When they are full, guessing stops, and then submissions get 429. |
| Memory | 16 GiB for 8 cores. The heap may take half. | About 1 GiB of heap stays in use with 2,500 live workflows, and the process holds up to 4.4 GiB. |
| Disk | 1.25 times `disk_budget`, plus 100 MiB for each replica on the node, plus 1 GiB, plus the log of an absence | History grows by about 1 GiB a minute at that rate, so the budget decides how long it is kept. |
| Network | 200 KB sent for each workflow, by all coordinators together | Each output goes to two followers, and to the client. That is 0.5 Gbit/s from a busy node. |

Coordinators fill a few workers before they use the next, so spare ones cost
little: about 0.5% of a core and 80 MiB each, with three coordinators. A worker that makes 650 calls a second takes
about 0.3 ms of CPU for each, with the kernel's share, and 270 MiB. Those are from `bench incident` on one 8-core
machine.

Growing 24 shards to 96 under `bench incident --rate 200`, with all nodes on 10 cores, took 12 s. The slowest probe
waited 1.4 s.


## The wait, from 0.1.0 to 0.3.0

`721e5327` and release 0.1.0 ran alternately from cold, at a tenth of peak: `forkline bench NAME --modes speculative --seed N --warmup 50 --measure 30 --workers 3`, with seeds 93001 to 93003.
Each workload had 16 cores of one machine. Every workflow was right. The host was short of CPU for 0.1.0's first seed and for the other build's last two, whose CPU figures are therefore high.

| Each of three seeds | p50 wait, s | p99 wait, s | Tool seconds for each workflow | CPU a step, ms |
| --- | --- | --- | --- | --- |
| `chain`, 0.1.0 | 11.79, 11.73, 11.81 | 23.6, 24.2, 23.0 | 41.6, 40.5, 39.9 | 2.97, 2.83, 2.89 |
| `chain`, `721e5327` | 11.48, 11.58, 11.56 | 23.2, 23.2, 21.8 | **46.4, 45.0, 45.4** | 3.01, 3.25, 3.21 |
| `incident`, 0.1.0 | 8.32, 8.14, 8.16 | 17.7, 16.8, 17.0 | 25.7, 27.8, 27.8 | 2.49, 2.40, 2.36 |
| `incident`, `721e5327` | 8.09, 8.14, **8.39** | 16.8, 16.8, 17.3 | **28.0, 28.3, 26.7** | 2.39, 2.74, 2.70 |

The goal was a wait within 2% of 0.1.0's, with a tenth less tool time on `incident`. **In these first 80 s it took no less tool time, and `chain` took an eighth more.**
After a warm-up of 100 s, single runs of `incident` took 4% to 6% less. [The journal](sooner-start.md) explains how a new cluster learns.

### What 0.2.0's fixes cost

`db653faf` and `266f25f2` ran alternately on one 32-core machine, three times each: `forkline bench incident --modes speculative --share 0.1 --seed 94001 --warmup 50 --measure 30 --workers 3`.
Each run checked 18,330 workflows, with no mismatch. The host was a little busier during the later build's runs.

| Each of three runs | p50 wait, s | p99 wait, s | Calls for each workflow | CPU a step, ms |
| --- | --- | --- | --- | --- |
| `db653faf` | 8.04, 8.05, 8.05 | 16.5, 16.4, 16.6 | 13.8, 13.8, 13.7 | 2.01, 1.96, 2.09 |
| `266f25f2` | 8.07, 8.11, 8.07 | 16.6, 16.7, 16.6 | 13.6, 13.5, 13.7 | 2.15, 2.06, 2.17 |

### What 0.3.0's fixes cost

`76b0e516` and `37486c42` ran alternately on one 32-core machine, three times each: `forkline bench incident --modes speculative --share 0.1 --seed 95101 --warmup 30 --measure 20 --workers 3`.
Each run checked 11,177 workflows, with no mismatch. The benchmarks' tools read by POST.

| Each of three runs | p50 wait, s | p99 wait, s | Calls for each workflow | CPU a step, ms |
| --- | --- | --- | --- | --- |
| `76b0e516` | 8.13, 8.13, 8.13 | 16.5, 16.5, 16.5 | 13.8, 13.8, 13.8 | 2.46, 1.97, 1.93 |
| `37486c42` | **8.48, 8.76, 8.41** | **17.0, 18.0, 17.2** | 12.9, 12.6, 12.9 | 2.07, 1.79, 2.11 |

The median is 4% longer, since a server that takes writes [must first prove its room](cost-of-the-fixes.md).

## The page as it stood before its rewrite for 0.4.0

Every run checks each workflow against a serial oracle, and each write against the tools' own record.
Workloads describes the traffic and the options. The machines are virtual AMD EPYC cores, whose speed varies
from one to the next. A goal that is missed is in **bold**. Figures are of release 0.1.0, or of a commit that led to it, unless they name a later commit.

### The operator's wait

#### On-call runbooks

These are of `e501d494`, on real processes: `forkline bench NAME --modes parallel,speculative`, with seeds from 120041 on that nothing was tuned on, one run each. A gain is how many times shorter the wait is than in `parallel` mode with no opt-in, and calls and tool time are multiples of that mode's. No run had a mismatch.
All shared one cluster of three coordinators, on four cores. **Other work kept those cores about 85% busy during the rows marked †**, though submissions began within 9 ms at p99.

| Workload | Alerts | Gain, p50 / p99 | Calls; tool time | Goal |
| --- | --- | --- | --- | --- |
| `triage` † | One in 6.5 s | **1.28 / 1.18** | 1.39; 1.69 | 1.38 / 1.24 |
| `triage`, a shorter run | One in 6.5 s | **1.23** / 1.33 | 1.35; 1.60 | 1.38 / 1.24 |
| `remedy` † | One in 6.5 s | **1.12** / 1.14 | 1.33; 1.55 | 1.15 |
| `remedy`, a shorter run | One in 6.5 s | **1.09** / 1.06 | 1.20; 1.31 | 1.15 |
| `incident`, a shorter run | One in 6.5 s | **1.39** / 1.43 | 1.39; 1.66 | 1.42 |
| `triage-advised`, with `--guessing '{"budget": 4}'` † | 4 a second | **1.51** / 1.58 | 1.58; 1.81 | 1.55 / 1.5 |
| `triage-prepared` † | 4 a second | 8.40 / 1.82 | 1.12; 1.15 | 8.2 / 1.76 |
| `aftermath`, after 200 s † | 4 a second | 1.39 / 1.27 | 1.76; 1.73 | 1.35 |
| `aftermath`, for 80 s after the load doubles, against the row above's `parallel` | 4, then 8 | **1.10** / 1.01 | 1.47; 1.46 | 1.35 |
| `agent-drafted` † | 3 a second | **1.98 / 1.69** | 2.24; 1.84 | 2.1 / 1.7 |
| `agent-drafted` † | One in 6.5 s | 2.18 / 1.86 | 3.30; 2.80 | 2.1 / 1.7 |

At one alert in 6.5 s, times were shrunk eight or ten times with `--time-scale`, and 350 to 560 workflows were measured. So Forkline's own delays weigh that much more, and p99 is rough. In the lab, the [discount at idle tools](idle-tools.md) takes `triage` from 1.21 to 1.35, and `incident` from 1.29 to 1.41.
A server that also takes writes must [prove its room](proving-room-sooner.md), so its guesses take a minute or two to follow a start or a rise in load.

| `triage`, in the same runs | `parallel` | Advised, with that budget | Prepared |
| --- | --- | --- | --- |
| Median time to the first write | 9.1 s | 4.4 s | 0.02 s |

#### Against the serial run

`forkline bench NAME --modes MODE --seed N` at `75a659c`, with seeds 901 to 903, which nothing was tuned on. Each mode and seed had an 8-core
machine to itself, with 3 coordinators, 12 workers, the tools and the load. The load was a tenth of peak; three minutes were discarded, and
five measured. Settings were the defaults, except for a `disk_budget` of 1 GiB. Ranges span the three seeds. None of these runs had a mismatch, and
every doubt followed a reply that the tool lost. Serial runs took at most 1% longer than the tools' own time.

| Workload | p50 / p99 wait, s | Times shorter than serial, p50 | p99 | Calls, times serial | Goal |
| --- | --- | --- | --- | --- | --- |
| `chain` | 11.4 / 23.1 | 2.04-2.05 | 1.93-1.94 | 1.57-1.58 | 2.0 / 1.8, at 1.6 |
| `rejoin` | 9.3 / 16.9 | 2.52-2.53 | 2.62-2.65 | 1.27 | 2.4 / 2.3, at 1.3 |
| `incident` | 8.1 / 16.6 | 2.23-2.24 | 1.98-2.00 | 1.30 | See below; at 1.35 |
| `noise`, against `parallel` | 23.4 / 44.5 | 1.00 | 1.00 | 1.00 | Within 2% |

`incident` is 1.52 to 1.53 times shorter than `parallel`, against a goal of 1.4. With every guess right it would be 2.44 times shorter than
serial. It reaches 91% of that ratio, against a goal of 90%; if the gain is the ratio less one, it reaches **86%**.

#### Outages and storms

This table is of the lab: `forkline lab NAME --coordinators 3 --seed 120021 --set rate=6`, for the first 75 s, and for 180 s after 150 s. The goals are a median within 1.05 times `parallel`'s, and a p99 no longer than 0.3's.

| p50 / p99, s | `parallel` | Release 0.3 | `e501d494` | Its calls; tool time |
| --- | --- | --- | --- | --- |
| `storm`, cold | 24.2 / 45.0 | 43.2 / 56.9 | 24.8 / 47.9 | 1.04; 1.07 |
| `storm`, warm | 21.0 / 45.5 | 19.1 / 43.3 | 20.9 / **45.6** | 1.05; 1.08 |
| `outage`, cold | 23.7 / 47.2 | 26.2 / 45.2 | 24.2 / 45.3 | 1.03; 1.04 |
| `outage`, warm | 25.6 / 48.8 | 24.9 / 48.5 | 24.8 / **48.7** | 1.07; 1.08 |
| `noise`, cold | 23.0 / 43.1 | 23.4 / 47.2 | 23.4 / 43.5 | 1.01; 1.01 |
| `noise`, warm | 23.2 / 44.9 | 23.2 / 44.9 | 23.2 / 44.9 | 1.01; 1.01 |

The next two tables are of `c2e2663` with seed 911, one run each, on 10 cores of a busy machine. Both outages are held against one `parallel` run without declared limits.

| `outage`, against `parallel` | Limits declared | Not declared | Goal |
| --- | --- | --- | --- |
| Before the fall: times shorter at p50, in each 30 s | 1.53-1.61 | 1.45-1.54 | 1.3 |
| During it: p99, in the worst 30 s | 1.00 | 1.00 | 1.05 at most |
| During it: calls, in the worst 30 s | 1.01 | 1.01 | 1.10 at most |
| 60 to 90 s after it: times shorter at p50 | 1.52 | 1.45 | 90% of the gain |
| That as a share of the ratio before; of the ratio less one | 94%; **85%** | 94%; **84%** | |
| Confirmed calls' mean queueing at the tool; 429s | None | **1.1 ms; 29**, where `parallel` had 0.4 ms and 9 | No more |

A run on 5 cores was short of CPU: it was slower than `parallel` before the fall, at 0.84 to 0.92, and met 2,905 429s.

In the lab, guesses stop 2 to 3.5 s after the fall begins, against a goal of 5. With `--guessing '{"unlimited":true}'`, on roomy tools at 3% of
peak, the outage makes 5 to 7.5 times the confirmed calls, and p99 grows from 24 s to 119 s.

| `storm`, against `parallel` | Times shorter at p50 | p99, times as long | Calls | Shared pages |
| --- | --- | --- | --- | --- |
| Result | **1.11** | 0.96 | 1.09 | Each sent once |
| Goal | 1.2 | 1.03 at most | 1.10 at most | Once |

Most of a storm's workflows wait behind the burst's real work, which no guess removes. In a model of the queues, even guesses that are always right give 1.20.

#### Small tools that declare no limit

In 500 cold lab runs at `556d39de` (`bin/forkline lab sweep --runs 500 --seed 60001`), the median wait was within 1.05 times `parallel`'s in 496, and at worst 1.56 times.
**The p99 was over 1.3 times in 10 runs, and at worst 5.42 times. Six runs had more writes in doubt than `parallel`**, with 252 against its 281 in all.
No run failed more workflows. Guessing saved 18% of the mean wait.

On 40 warm servers that were half idle, guessing saved 40% of the mean wait, and 41% with their limits declared.

The next table is of real processes at `03edccef`, from cold, on one server of 20 slots: `bin/forkline bench NAME`, with one seed. No workflow failed or was in doubt.

| p50 / p99 wait, s | `crowd` | `overflow` | `rush` | `drops` |
| --- | --- | --- | --- | --- |
| `parallel` | 5.1 / 6.1 | 6.2 / 7.6 | 41.9 / 47.3 | 5.1 / 6.0 |
| `speculative` | 5.1 / 6.6 | 4.5 / 8.0 | 42.4 / 48.1 | 3.3 / 5.7 |

#### What a runbook can opt in to

These ran on real processes, on one 8-core machine, with builds between `18ce84de` and `1868c44b`. **All but one ran below the tenth of peak that the goals name**, since that did not fit the machine.
A figure is how many times shorter the wait is, at p50 / p99, and calls are a multiple of serial's. Each row links to its commands and its single runs.

| Opt-in and workload | Share of peak; seeds | Against | Result | `parallel` with the same opt-in | Goal |
| --- | --- | --- | --- | --- | --- |
| [Sharing](shared-reads.md), `storm-moment` | 2%; 3 | `parallel` | 1.52-1.62 / **1.34**-1.54, at 0.51 | 1.33 / 1.33 | 1.45 / 1.35, at 0.65 |
| Its half minutes with a burst | | `parallel` | **1.31-1.39** at p50 | 1.25 | 1.5 |
| It, with no read shared that decides a remediation | 2%; 1 | `parallel` | 1.55 / 1.18, at 0.71 | | |
| Sharing, `incident-moment` | 10%; 1 | Serial | 3.43 / 2.16, at 0.52 | | 2.7 / 2.1, at 0.8 |
| The same | 2%; 1 | Serial | 2.74 / 1.96, at 0.69 | 2.07 / 1.53 | |
| Sharing, thirty alerts on a real Prometheus, with the shipped example | 3 rounds | `parallel` | 1.94-2.25 at p50 | 2.07-2.53 | 1.8 |
| [Prepared](preparations.md) 30 s ahead, `incident`, when 90% fire | 0.8%; 3 | Serial | **7.5**-8.8 / **2.0-2.4**, at 1.14-**1.17** | 6.9-7.2 / 1.4-1.5 | 8 / 3.5, at 1.15 |
| When 30% fire, on tools with no room | 0.8%; 3 | Unprepared | **0.3% to 1.7% longer** at p50 | | No longer |
| [Priority](priority.md), `storm`, with a tenth `high` | 4%; 1 | No priority | Their p99 falls by 39%, and the whole rises by 2.8% | | 35%; 3% |
| [Jobs](shareable-workloads.md), `searches` | 2 a second; 3 | `parallel` | 1.69-1.70 / 1.32-1.41 | | 1.55 at p50 |

With no opt-in, the six runbooks of `public` gain 1.08 to 1.13 over `parallel` at p50, and 1.32 to 1.36 at p99.

#### What the gain depends on

These come from `forkline lab` at `8bc4b02f`, which runs the real leader, planner and guard in virtual time. The data has every point.

The wait against tool calls, as the budget varies

| Odds of the usual answer | 20% | 35% | 50% | 65% | 80% | 95% |
| --- | --- | --- | --- | --- | --- | --- |
| `chain`: times shorter at p50 | 1.00 | 1.00 | 1.01 | 1.55 | 1.99 | 2.48 |
| `chain`: calls | 1.01 | 1.02 | 1.02 | 1.48 | 1.56 | 1.26 |
| `rejoin`: times shorter at p50 | 1.00 | 1.01 | 1.82 | 2.24 | 2.52 | 2.65 |
| `rejoin`: calls | 1.01 | 1.02 | 1.43 | 1.39 | 1.25 | 1.11 |

| Run of one `incident` runbook, for one service | 1st | 2nd | 3rd | 5th | 10th | 20th |
| --- | --- | --- | --- | --- | --- | --- |
| Times shorter at p50; the ceiling is about 2.4 | 1.40 | 1.93 | 2.03 | 2.18 | 2.27 | 2.24 |

With less traffic, `chain` meets more services that it has not seen, and falls short of 2. It gains 1.95 at 2% of peak in the lab, and 1.97 to 1.98
on a real cluster at 5%, with halved times and a warm-up of two minutes.

#### Reads by GET

With default tools, four runbooks on a real Prometheus and Kubernetes, each read delayed by 0.3 to 3 s, took 2.4 s by their tenth run, against 6.9 s in `serial` mode, for 9% more calls.
With `get: true` on each read tool, `incident` waits 1% longer than by POST at p50 and 4% at p99, and `triage` 3% and 11%. [The journal](early-gets.md#results) has the method.

#### Real Prometheus replies

`bin/test -pl e2e -am -Dtest=PrometheusGain [-Dlimit=100]` runs the `upstream-outage` example against a real Prometheus, behind
a delay with a median of 500 ms. One run each, on a busy machine, before a change meant to help small limits.

| `max_concurrency` | Mean wait: serial, parallel, speculative | Gain | Queries |
| --- | --- | --- | --- |
| 10 | 2.96, 3.04, 1.79 s | 1.66 | 1.10 |
| 100 | 3.04, 3.01, 1.58 s | 1.93 | 1.16 |

### Scale

`bench incident --modes speculative` on separate 8-core machines with TLS, through `rigs/scale/machine`, on a build just after `309f1cd0`. Each row is one run, with 600 workers in 24 processes.
No workflow was wrong or late. [The journal](where-the-time-goes.md) shows where the time went.

| Workflows a second; open | Coordinators | Measured for | p50 / p99 wait | With every guess right | All nodes' cores | Checked |
| --- | --- | --- | --- | --- | --- | --- |
| 1,700; 15,400 | 3 | 90 s | 8.65 / 17.42 s | 7.43 / 15.56 s | 12.8 | 357,268 |
| 4,500; 41,300 | 9 | 60 s | 8.75 / 17.68 s | 7.42 / 15.58 s | 34.0 | 889,023 |

The longer runs below are older.

`bench incident` on separate 8-core machines with mutual TLS, one run each. A software tunnel took about a fifth of each machine, and the load was dealt over
12 or 18 namespaces. The first row had a `disk_budget` of 4 GiB, and workers with the quick compiler only. The other two are older, with `-Xmx8g` and 2 GiB.

| Commit | Load | Coordinators; workers | Measured for | p50 / p99 wait | Over a tenth of the load; goal 5% | Checked |
| --- | --- | --- | --- | --- | --- | --- |
| `c2e2663` | 1,700 a second | 6; 600 processes | An hour, with the faults below | 8.39 / 17.59 s | 0.6% / 2.4% | 6,113,894 |
| `478dbd9` | 4,500 a second, 41,700 live | 18; 600, five to a process | 6 min | 8.92 / 18.48 s | 4.5% / 3.6% | 2,023,800 |
| Near `0e5e3a9` | 1,700 a second | 6; 1,008 processes | 2.5 min | 9.09 / 18.71 s | 4.0% / 2.8% | 407,943 |

Every workflow that was checked was right. **The hour's verdict was still a failure**: the small budget had dropped the history of a settled doubt, and
that commit's benchmark stopped at the 410. So about 3,100 workflows that had been in doubt were not audited, and nor were leftover writes.

Over the hour the coordinators were about 55% busy. Each heap's floor stayed at 0.7 to 1.3 GiB, and each disk at 4.4 to 6.3 GiB.

| During that hour | Result | Goal |
| --- | --- | --- |
| A coordinator is killed; paused; cut off | p99 of the workflows that it led grew by at most 0.8; 0.1; 1.1 s. No write in doubt. | 2 s; none |
| 60 workers are killed | 1,116 confirmed reads restarted: p99 0.25 s, at most 1.6 s. 12 of 1,770 guessed ones took over 2 s. | 2 s |
| The same | 207 writes in doubt, all on killed workers: 182 open at the tool, and 25 on their way | Only those |
| A machine with 60 workers is cut off | 1,038 confirmed reads restarted: p99 1.88 s, one in 2.7 s | |
| A coordinator is added; removed | Balanced after 38 s; 43 s. No 429. | |

The load generator then left a silent node after 1.25 s. It now waits 5 s, which its requests to a paused node would lose.

Restarts were measured on one machine, and [not again at peak](scale.md), where an earlier build refused 1.2% of submissions and took up to 38 s.

| Three runs each | Result | Goal |
| --- | --- | --- |
| [A rolling restart](failover.md#a-rolling-restart-at-half-load) of three 2-core coordinators, 45% busy | No 429, and a p99 of 17.8 to 18.9 s in the worst 15 s. Each node was ready in 27 to 34 s. **A stopping node's long polls get 503.** | No failed request |
| [Ready after 25 s away](storage.md#catching-up-from-the-log) | 13.2 to 14.4 s with 4.5 GB stored; 13.1 s with 0.65 GB, in one run | Flat |

#### Sick machines at peak

One run of `299c3175` took 1,700 workflows a second of `incident` for 640 s, with TLS. It had 6 coordinators of 8 cores in three zones, and 300 workers in 12 processes on three machines.
All 1,089,320 workflows were checked and right, and none got a 429. The calm p99 was 17.3 s, and the goal is 1.25 times that.

| Fault | p99 of the worst 10 s of arrivals | The node is ready, after the fault ends |
| --- | --- | --- |
| A zone is cut off for 60 s, with 2 coordinators and 100 workers | 21.6 s, which is **1.25 times, with nothing to spare** | 27 s |
| A disk is held to 100 operations a second for 40 s | 18.2 s | 6 s |
| 32 busy loops run for 40 s | 17.6 s | |
| A coordinator loses power for 15 s | 18.4 s | 20 s |
| A coordinator is paused for 10 s | 18.3 s | 6 s |

The lost zone put about 750 writes in doubt. From cold, the median wait was within 10% of its usual 8.4 s after about 30 s. The coordinators used 20 cores and the workers 5.
**With the 300 workers in 300 processes, those three machines [could not start cold at that load](filling-workers.md#a-cold-peak-on-too-few-cores).**

#### Capacity

| Coordinators of 2 cores, `parallel` mode, `c2e2663` | 3 | 6 | 12 | 24 |
| --- | --- | --- | --- | --- |
| Most workflows a second with p50 and p99 within 10% of unloaded | 480 | 960 | 1,680 | 2,880 |
| Of linear; goal 80%. One step of the search is 12 points. | | 100% | 88% | **75%** |

**400,000 live workflows were not approached.**

### Neighbours

`forkline bench neighbour` runs each heavy load beside a quiet namespace. A cell is how much the neighbour's p99 grew, in seconds, against a goal of 0.5.
Most are single runs on 8 cores, of builds between `0d416cf` and `d936a54e`. In none of them did a node exit, a write go in doubt, or the neighbour get a 429.

| Load | 0.1.0, on 4 cores | At its own size | At ten times that |
| --- | --- | --- | --- |
| `waiting` | | 0.28 | **0.58** |
| `big-reads` | 30, and two nodes exit | 0.46; **0.61** on 4 cores | 0.40 |
| `too-wide` | 16.7 | 0.22; **0.62** on 4 cores | 0.33 |
| `wide-reads` | 22.7 | 0.22; **0.87** on 4 cores | **0.62** |
| `wide-writes` | | 0.02 | 0.06 |
| `slow-readers` | | 0.22 | **0.78 to 1.70** |
| `expressions`, on 4 cores | 20.8 | 0.18 | 0.06 |
| `shared-doubt` | | 0.00 | 0.13 |
| `overload`, on 4 cores | 38 | **0.57, 0.79** | Not run |

In `overload`, which offers three times the capacity, accepted work took **1.27 and 1.37** times its tools' time, against a goal of 1.15. The cluster ended **76% and 80%** of what it can, against 90%.

`forkline bench tenants` at `9ce5ab69` ran once, at 100 workflows a second. With 10,000 namespaces in place of one, the idle cluster used 0.39 cores against 0.43, and restarted in 16.1 s against 16.5.
**A step cost 2.3 times as much**, against a goal of 1.2.

### Overhead

`taskset -c 0-9 forkline bench overhead --workers 3 --rate 1250 --warmup 40 --measure 20`: three replicas with fsync, and 10 cores for the nodes, the tool and the load.
The machines were quiet, with 32 cores. `9bf83ab` has the released code, and ran with seeds 5201 to 5203. The baseline ran on another machine, with seeds 961 to 963, at `--rate 600` and with its own rig;
a step is cheaper at a higher rate.

| Three runs each | Baseline, `3b066e8` | `9bf83ab` | Goal |
| --- | --- | --- | --- |
| Steps a second, of a Poisson 15,000 or 7,200 offered | 7,213, 7,201, 7,259 | 14,927, 15,148, 14,947 | 15,000 |
| CPU a step, all nodes, ms | 0.588, 0.615, 0.601 | 0.355, 0.342, **0.375** | 0.37 |
| Gap between steps, p99, ms | 26, 27, 27 | 52, 45, 66 | 100 |
| Gap, p50, ms | 0.8 | 6.8, 6.4, 7.0 | |
| Resident memory for each of 5,000 held workflows, all nodes, KB | 41, 36, 37 | **31, 38, 42** | 20 |

No run had a mismatch. Of that memory, 19 KB is live objects. The gap on an idle cluster is under 3 ms.
Guessing is on, but nothing here can be guessed, so only one workflow in eight is planned; `incident` costs over 1 ms a step.

**`incident` costs more than it did in 0.1.0.** At 200 workflows a second with six workers, on one 8-core machine, a step took 2.12 and 2.22 ms in two builds shortly before `aa6ed69b`, against 1.75 and 1.78.
With 48 workers at 120 a second, it took [3.04 ms against 3.89](filling-workers.md).

Scraping and tracing took 0.8% of the samples in a profile, against a goal of 3%. Three pairs of runs gave -3%, 0% and +22%, which cannot resolve it.

### Interfaces

Milliseconds, as the range of three runs' medians, on a fresh `up` cluster with an instant tool, at `20e01f0`.

| Workflow | Submit | Until it ends | Get | Events |
| --- | --- | --- | --- | --- |
| 3 steps | 11 | 28-30 | 8 | 8-9 |
| A 4 MiB output | 12-16 | 183-208 | 37-41 | 45-64 |
| A 2 MiB input | 93-119 | 118-153 | 19-29 | 18-27 |
| 2,000 steps | 224-301 | 3,604-4,713 | 22-26 | 22-34 |
| 1,000 items | 193-332 | 513-565 | 6-8 | 6-8 |

A command-line call took 0.6 to 0.9 s then, and [now uses a quarter less CPU](command-start.md). With a million ended workflows, on a busy machine, a page of the list takes 22 to 84 ms,
and the console shows it in 291 ms.

### Fault runs

The long runs of `forkline faults` had 110 workflows a second, which is 6% of peak, and the short ones 40. The checker has 59 rules.
[The journal](fault-runs.md) has every run, the failed and void ones too, and [what they found](bugs-found.md).

| Run | Commit | Size | Verdict |
| --- | --- | --- | --- |
| `forkline sim` | `003819a4` | 1,001,000 new seeds | **[Four failed](bugs-found.md#four-seeds-in-a-million)**, on bugs that 0.2.0 mends. In three, a declared limit was passed by one call. In one, a read gave up 0.2 s before its `retry_for`. |
| The same | `266f25f2` | 60,000 new seeds | **One failed**, on [a bug](bugs/F411.md) that is mended. |
| The same | `37486c42` | 1,000,000 new seeds | **[Eight failed](bugs/eight-seeds-in-a-million.md).** One was a hang, which is mended. Six were the simulator's own false alarms. In one, a read is retried too soon. |
| `forkline faults` for 10 min with partitions, clocks, disks and a pool; the same with an upgrade from `76b0e516` | `5ec48e14` | 66,000 workflows each, on 9 to 12 full cores | **[Both failed](final-fault-runs.md)**, with stalls of up to 23 s. No data was lost, and no write repeated. |
| The independent checker with `--deadly` | `e5275ad1` | 29 of 53 episodes, 163 rules, on six full cores | **[Four rules about time failed](testing-the-fixes.md#failed-runs)**, and six had no case. |
| [The independent checker](promises-checker.md), with four coordinators and `--deadly` | `adc051bf` | 47 episodes, 139 rules | **Four rules about time failed**, and three had no case. |
| One hour on one machine, with partitions, seed 7 | `c2e2663` | 418,413 workflows, 417 faults of 17 kinds | No violation |
| The same options for 12 min | `9bf83ab` | 83,562 workflows, 89 faults | No violation |
| Real power loss and partitions, on separate machines | `003819a4` | 19,800 workflows at 60 a second, on six coordinators; power cut from one, two and all of them, and from 100 workers; 2 partitions | No violation |
| 5 min on one machine; 7 min with an upgrade from 0.1.0 | `003819a4` | 18,000 and 25,200 workflows | No violation |
| Wrong clocks with failing disks; five replicas with partitions | `9bf83ab` | 39 and 31 faults | No violation |
| TLS; expiring history with wrong clocks | `c2e2663` | 40 and 30 faults | No violation |
| A second checker: restores, holds, resumes, tokens and alerts | `9bf83ab` | 6,531 workflows, 103 faults | Two of its rules fail, on behaviour that is now documented: a write made again after a restore, and a rerouted alert. The others hold. |

CI checks that each planted bug is caught. The tests killed 88% of 1,223 mutants of the leader and the worker's rules, when last measured.
