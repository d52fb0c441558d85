# Where the time goes

**At full size the wait is 1.2 times its limit, and the CPU is 9 to 12 times its own.** Machines are idle for over 40% of the time, and the slowest workflows are slow at their tools.
So the wait can gain a sixth at most, and the way to more load is to give each machine less to do.

## The questions for several machines

On one machine, the tools and the generator share the nodes' cores, no link has TLS, and every clock, disk and network is the same one.
So these needed more: how each machine spends its time at the peak; whether the slowest workflows are a slow machine's; and why a cold cluster refuses work when its cores are its own.
Seven machines are the fewest for 1,700 workflows a second. A serial run would keep 30,000 open at that rate, and guessing keeps 15,000. To keep 40,000 open with guessing takes 4,500 a second.

## The table

`bench incident --modes speculative` through [the rig](scale-rig.md), with 600 workers in 24 processes and TLS on every link but the tools'. The build is 309f1cd0 with the two changes under [the walls](#the-walls).
Machines are virtual, with 8 AMD EPYC cores, 2 ms apart through a software tunnel. Their speeds differ, and their hosts stole what the table says. Each column is one run on a new cluster.

| | 1,700 a second | 4,500 a second |
| --- | --- | --- |
| Machines of coordinators; of workers; of load. Shards. | 3; 3; 1. 24. | 9; 6; 3. 36. |
| Seed; seconds discarded; measured | 106104; 120; 90 | 106107; 160, with a ramp of 45; 60 |
| Open workflows | 15,372 | **41,309** |
| Checked; wrong; late; in doubt, each after a reply that its tool lost | 357,268; 0; 0; 430 | 889,023; 0; 0; 1,021 |
| **How long it took, beside the limit** | | |
| The wait, p50 / p99, s | 8.65 / 17.42 | 8.75 / 17.68 |
| Its limit: the same workflows with every guess right, and no time but the tools' | 7.43 / 15.56 | 7.42 / 15.58 |
| Times the limit | **1.16 / 1.12** | **1.18 / 1.13** |
| CPU of all nodes: cores; µs a step | 12.8; 720 | 34.0; 719 |
| Its limit, [as counted below](#the-limit-of-the-cpu): cores; µs a step | 1.1 to 1.4; 60 to 80 | 2.8 to 3.8; 60 to 80 |
| **Phases of the run: when half, 90% and the last had finished, s** | | |
| Workers linked, from the start of the processes | Not kept apart from later links; all by 11 | 6.8; 8.0; 8.7 |
| Coordinators ready, from the same | 15; 15; 15 | 28; 30; 30 |
| Machines of nodes that compile on under half a core, from the first arrival | 25; 30; 30 | 45; 70; 70 |
| Coordinators with no open call, from the last arrival | 27; over 27; over 27 | 26; 29; 29 |
| **Phases of a workflow, along its longest chain: p50; p90; p99; last, s** | | |
| Until its first call | 0.02; 0.08; 0.69; 8.5 | 0.02; 0.12; 1.09; 8.7 |
| Reads, at their tools | 6.07; 10.00; 14.21; 25.2 | 6.12; 10.01; 14.39; 26.2 |
| Before later reads | 0.03; 0.18; 1.17; 8.4 | 0.03; 0.21; 1.60; 8.7 |
| Before writes: the commit of each intent | 0.23; 0.47; 1.24; 2.5 | 0.24; 0.50; 1.40; 5.4 |
| Writes, at their tools | 1.69; 3.28; 5.27; 11.7 | 1.68; 3.24; 5.21; 12.0 |
| Failed attempts, and their pauses | 0; 0; 0; 10.4 | 0; 0; 0.37; 16.5 |
| Until the client knows: the last commit | 0.10; 0.18; 0.43; 1.5 | 0.10; 0.17; 0.40; 2.1 |
| The whole wait. The long tail is from the second figure to the fourth. | 8.65; 12.95; 17.42; 27.4 | 8.75; 13.17; 17.68; 29.5 |
| **The machines' time, in % of their cores: coordinators'; workers'** | | |
| Computing: the nodes, outside the kernel | 31; 10 | 28; 14 |
| Sending: their time in the kernel, with waking | 4; 6 | 4; 7 |
| Sending: the tunnel, and all else that is no node | 11; 9 | 10; 11 |
| On disk: the logs' and stores' time in the kernel, and idle cores that wait for it | 5; 0 | 4; 0 |
| The rig's relays | 0; 11 | 0; 18 |
| Waiting for the host | 8; 5 | 11; 9 |
| Waiting for tools and arrivals, with nothing to run | **41; 60** | **44; 42** |
| A busy coordinator sends; writes | 445 Mbit/s; 85 MB/s | 400 to 490 Mbit/s; 75 MB/s |
| **What the fastest 90% of workflows waited for: mean, s** | 8.29 | 8.38 |
| Their tools, even with every guess right | 7.25 | 7.25 |
| Reads that began late, for a wrong or missing guess | 0.52 | 0.56 |
| Commits, before writes and at the end | 0.39 | 0.41 |
| The start, and gaps before reads | 0.13 | 0.16 |
| **Why the last 1% were last: mean, s** | 19.12 | 19.46 |
| More work: their tools, even with every guess right | **14.48** | **14.43** |
| Reads that began late. Of this row and the one above, 0.5 s is faults: attempts that a tool failed. | **3.89** | **4.06** |
| Waiting for others: commits, the start and gaps | 0.75 | 0.97 |
| A slower machine: the mean wait on the best coordinator; on the worst | 8.82; 9.00 | 8.87; 10.46 |

The worst of the nine had half of its time stolen. It gave its shards away three times, led 1.5% of the workflows, and gave all 333 answers of 429. The other eight were within 0.3 s of each other.

### The limit of the CPU

A skeleton in six JVMs made the same calls, moved the same bytes and synced three copies, with one thread in each that woke every 10 ms. It took 59 µs a step at 1,700 workflows a second, and 82 at 400.
It ran on a Xeon, and has no planner, expressions, index, elections or TLS. With lean forms of those, about 150 µs seems possible, which is an estimate. The network and the disks are far from full.

## What to do next, in order

A profile of the warm cluster at 1,700 a second (async-profiler, 25 s, all nodes, before those two changes) came to 750 µs a step. Its parts are measured, and what each change would save is not.

| | For the cost | µs now | Made of |
| --- | --- | --- | --- |
| 1 | Opaque outputs | 263, which all grow with the bytes | Store and appliers 54, collector 46, API and answers 44, the disk's kernel time 43, TLS 30, sockets 26, compressing and encoding 20 |
| 2 | A lean worker | 200 | HTTP 56, TCP 38, its state 36, collector 21, opening and closing sockets 20, TLS and links 19, waking 10 |
| 3 | Flat state for runs and the planner | 181 | Runs and calls 91, planner and predictor 75, guard 15. No method has over 5. While the guard refuses guesses, leaders cost more, not less: 226 against about 200. |
| 4 | Fewer shards, or fewer rounds | 54 | Sleeping and waking 38, Raft 16, and a part of the disk's 43 |
| 5 | Gossip and the guard's mail | 21 | The only parts that grew with the cluster: their threads took 25 on three coordinators, and 42 on nine. |

| | For the wait | Measured |
| --- | --- | --- |
| 1 | Guess again soon after an outage. | Tools were cut off for 20 s. Arrivals 30 to 40 s after that still had no guess, and waited 18.7 s. We take that for the window's ten minutes of rest. |
| 2 | Guess sooner from cold. | The wait takes 70 s to come within a tenth of the usual. In one run, two of six servers had under 4% of the others' guesses for all 210 s. One's saved view showed a bend at 6,124 calls, about its serial load, which cold workers or relays had probably made. |
| 3 | Even out the leaders after a restart of all. | One cold coordinator led 13 to 16 of 24 shards and 50,000 workflows for 30 s, with 5 s of queue before each step, while workers were mostly idle. The wait was back after about 90 s. |
| 4 | Shorter commits | About 0.1 s each, on disks that sync in 1 ms, and 0.4 s for each workflow |
| 5 | Keep fewer connections to one tool. | [Below](#workers-that-took-16-times-the-cpu) |

## Two riddles

### Workers that took 1.6 times the CPU

It is the kernel's search for a free port. Linux first tries half of its range, which is 14,116 ports for each address that is dialled. Past that, each `connect` walks the whole half.
[The same command](cost-of-the-merge.md#at-the-peak) ran six times on one quiet machine of 32 cores, alternately on 49e82299 and 309f1cd0, with `perf` on the workers.

| Connections to each of the five tool servers | Runs | Workers, µs a step | Their cores in the kernel; outside it | Share of their samples in the search | p50, s |
| --- | --- | --- | --- | --- | --- |
| 11,300 to 13,600 | 1 | 202 | 1.2; 2.0 | 7% | 8.8 |
| Up to 14,500 | 1 | 276 | 2.6; 2.1 | Not recorded | 10.0 |
| Up to 14,700 to 15,800 | 4 | 316 to 340 | 3.4 to 3.7; 2.0 to 2.1 | 40% to 60% | 9.3 to 10.3 |

It may feed itself: a strained worker's calls go to others, which dial, while its own connections idle for 15 s. About 8,500 of each server's connections held a call, by the counts of the runs on separate machines.
So that benchmark's five servers put it right at the edge. **To compare builds, give it `--tool-processes 8`,** which we have not run. A user meets the same wall with 14,000 connections from one machine to one tool. It was [mended later](tool-connections.md#the-search-for-a-port).

### Tens of thousands of retries from cold

A report now gives the cause of each retry. Of 28,552 in a cold run, 25,596 were "more reads waiting than the cluster has room or time for", while that room was a tenth full.
[Refused guesses made ordinary steps count as bulk work](bugs/refused-guesses-as-bulk-work.md).

## The walls

**A cold node that refuses work.** Each row is one run at 1,700 a second from cold, on the seven machines.

| Build | Seed | 429s for reads that wait; for the node's delay | Slowest submission, s | Worst p99 of 10 s, s | p50 from 120 s on, s |
| --- | --- | --- | --- | --- | --- |
| Before | 106101 | 25,596; 2,945 | 69.3 | 81.4 | 9.39 |
| That bug mended, and nothing else | 106101 | 0; 0 | 5.5 | 37.9 | **12.19**, with the false bend |
| The same | 106102 | 0; 0 | 3.6 | 28.6 | 8.87 |
| The table's, with the rig warm | 106104 | 0; **1,229** | 3.6 | 30.6 | 8.65 |

The 1,229 came from one coordinator in its first 16 s, while its machine had 0.9 to 1.4 of 8 cores idle. One run each cannot tell whether the mend makes a false bend likelier.

**A tool that drops packets.** See [the bound on dialling](dialling.md).

**A backlog.** We built no separate pace for it, because we could not make it do harm at this size. After a restart of all coordinators, they were the limit, and not the workers.
After the tools were paused for 20 s, one machine of workers was nearly full for 10 to 20 s, and the wait was back 20 to 40 s after the pause. No workflow failed or was late in any of these.
The bound on dialling slows a backlog's start, but only while connections go unanswered. The collapse of [the earlier runs](separate-machines.md) came with tools that were out of files, or with ten times the backlog, and may still be there.
