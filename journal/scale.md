# The bottlenecks on separate machines

**Method.** `forkline bench incident --api ... --tools ... --trace`, with every workflow checked. Coordinators, workers, tools and load
generators had machines of their own: virtual, AMD EPYC, 4 GiB a core, 8 cores unless said, with up to 17% of their time stolen by the host.
Nodes used mutual TLS. Traffic went through a software tunnel, which took about a fifth of a busy machine. Each figure is one run.
Most fixes changed two things at once, and no fix was run against its absence on the same machines.

## 1. Overloaded workers took each other down

The first run offered 2,250 workflows a second to a cold cluster: 3 coordinators, and 600 worker processes on 6 machines.
In 60 s **no workflow ended**, and 134,569 were live.

The workers' machines were full, so heartbeats came late. A silent worker's reads started again on the others, which then fell silent too.
One coordinator saw 60 of 600 workers, and counted 635,513 open attempts for 18,410 workflows. The workers' kernels took 79% of the CPU,
and a stack dump showed `connect`. The coordinators went on taking workflows, since they watched only their own queues and heaps.

A fixed cap on a worker's calls cannot suit both 600 small workers and 3 large ones. A slow start would delay every burst on a healthy cluster.
We only reasoned about those two. `Window` (`0e5e3a9`) does nothing until a worker's heartbeat is late by its own clock, and then gives it less.
Calls that find no room count as lag, which refuses submissions.

The next run also had 15 machines for the workers, and we saw none fall silent from load again. So **the window has not been seen to stop a collapse**;
we have watched it act only in its unit test.

## 2. A message for each forgotten read

A leader batches its forgets by worker, twice a second. Among 600 workers such a batch holds about one call, so each read cost a third packet
and TLS record. A forget now waits for the link's next message (the same commit). This was reasoned from the counts, and not measured apart.

## 3. Three coordinators of 8 cores are too few

At 1,350 a second they were 89% busy, leaders lagged by 0.2 s, and p50 was 10.2 to 11.6 s. No one thing stood out. In percent of a core:

| Leaders | Raft and applying | Tunnel | Collector | Links | RocksDB | HTTP | Gossip |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 138 | 122 | about 200 | 73 | 52 | 37 | 26 | 19 |

Of the Java samples, the planner had 22% and the codec 18%. With three coordinators each holds every shard, so we went to six. They carry 1,700 a second.

## 4. Refused clients came back all at once

At 2,250 a second, two of six coordinators fell behind, and accepted work did **not** stay fast. They held 16,000 and 20,000 workflows
where their peers held 3,600. Our first guess was that leaders blocked on the store. A profile showed no such thing.

By our reading of the code, the door was either shut or wide open. One calm reading opened it for 0.8 s, while every refused client was asking once a second.
`Ceiling` (`3d78361`) remembers how many workflows a shard held when it was overloaded, and lets that number rise slowly.

| Past capacity | Live workflows on the fullest coordinator, over the emptiest |
| --- | --- |
| Before: 6 of 8 cores, `speculative` | 5.6 times |
| After: 12 of 2 cores, `parallel` | 1.5 times |

## 5. Gossip grew with the whole cluster

Every coordinator learned every other's lessons. Among 24 of 2 cores, that was 21% of the Java samples, as much as leading. It now gets 2.5%
of a node's cores, and the rest is dropped (the same commit). A node's own lessons are never dropped.

## 6. Garbage turned guessing off

Admission stops guessing at 70% of the heap. With outputs that live for seconds, G1 promoted about 150 MB a second, and its adaptive threshold let the
heap reach 5.9 of 8 GiB with about 1.2 GiB in use. A fixed threshold (`2c5a81b`) kept it near half. We inferred the shedding from those
readings, and did not count it.

## 7. Clocks that differ by 20 ms

Two fault runs each had one `wait` of 200 ms that ended early; the one that we traced, by 10 ms. We suspected the checker's clock. The times that the coordinators gave to
submissions showed three steady offsets instead, of -3, 8 and 17 ms, and the workflow's own timeline moved from the first to the last in the middle of its wait.
On one machine all clocks are the same, so no run there could find it. An inherited wait now lasts 0.4 s longer (`478dbd9`).

An earlier run found a shared key that outlasted its window when its receipt came late (`1af203a`).

## 8. Taking over a busy shard

A coordinator was killed at 1,700 a second, with about 700 live workflows in each of its 4 shards. From a profile of the new leaders:

| Seconds after the kill | |
| --- | --- |
| 0.6 to 1.2 | Elected |
| 0.9 to 1.7 | Workflows loaded |
| 1.1 to 2.0 | 1,008 workers have said what they hold |
| 2.0 to 3.3 | The median stalled call reaches its tool |

Two other shards, left with one follower each, changed leader 4 s after the kill and stalled for 2 s. We did not find why.
Asking the workers while the shard loads would save about 0.3 s. It came later (`347378d`), and section 11 has the new figures.

We lost ten minutes here to a wrong script. It hashed ids without their namespaces, so every shard seemed to stall, and we suspected the leases and the workers.

When a coordinator is paused or cut off, the slowest workflows are those whose *client* was talking to it. The benchmark notices after 4 to 5 s, and
a new connection takes 10 s to fail. It now sends such a node one request at a time (`62288c1`).

## 9. Many small coordinators

24 coordinators of 2 cores carried about 2,300 a second. Offered 2,900, they ended fewer, and the accepted workflows' p50 rose from 13 to 24 s.
Admission watches the leaders' queues and the heap, but not the time that a commit takes, which we suspect. Counting that would also refuse work on
a cluster that merely has slow disks, so we left it at the time. The tools' limits also cost 13% of the Java samples there, since each of 24 nodes reports on each of 72 tools.

## 10. An hour at peak

Sections 10 to 14 ran at `c2e2663`, with new seeds. The host stole 4% of a machine's time on average, and at moments up to half.
Settings were the defaults, except for a `disk_budget` of 4 GiB, a log of collections, and C1 alone on the hour's workers.

Six coordinators and 600 worker processes on 10 machines carried 1,700 workflows a second, in 12 namespaces. All were about 55% busy.
80 s at 45% of the load warmed the predictor. Then 105 s at a tenth of the load had a p50 / p99 of **8.34 / 17.17 s**, and the hour followed.
With all its faults, it had **8.39 / 17.59 s**, which is 0.6% / 2.4% more. All 6,113,894 workflows that were checked were right.

**The benchmark still reported a failure**, with one mismatch on each of three generators. It audits the workflows that it saw in doubt last. Some had been settled by a
late outcome and had ended, and the small budget had dropped their history, so it got 410 and stopped. About 3,100 doubted workflows were thus never audited,
and the search for writes that arrived after their workflow's audit did not run.

| Minutes | p50 / p99 wait, s | Least heap after a collection, over the nodes, GiB | What we did |
| --- | --- | --- | --- |
| 0 to 5 | 8.41 / 17.23 | 0.6-0.8 | |
| 5 to 10 | 8.43 / 17.57 | 0.7-1.3 | Killed a coordinator |
| 10 to 30, in four windows | 8.29-8.33 / 17.05-17.11 | 0.7-1.3 | |
| 30 to 35 | 8.38 / 17.29 | 0.5-1.3 | Paused one, cut one off, killed workers |
| 35 to 40 | 8.44 / 17.39 | 0.8-1.3 | Cut workers off, added a coordinator |
| 40 to 45 | 8.36 / 17.21 | 0.8-1.3 | Removed it |
| 45 to 50 | 8.39 / 17.22 | 0.8-1.3 | |
| 50 to 55 | 8.62 / **22.65** | New processes | Killed one, then restarted all in turn |
| 55 to 60 | 8.36 / 17.08 | New processes | |

From the fifth minute a node's disk held 4.4 to 6.3 GiB. The median pause was 25 ms and the longest 105 ms. Workflows in doubt after a lost reply were
never resolved, so the live ones grew from 15,000 to 22,000.

## 11. Faults in that hour

For a coordinator, we took the 3,300 workflows of its four shards that were live at the fault or came within 3 s. The baselines are the same cut 30 and 60 s earlier.

| Fault | p99, s | Baselines | Note |
| --- | --- | --- | --- |
| Killed, minute 5 | 18.85 | 18.10, 18.10 | Started after 20 s, and ready 19 s later |
| Paused for 15 s | 18.32 | 19.38, 18.24 | |
| Cut off for 15 s | 19.16 | 18.59, 18.05 | |
| Killed, minute 50 | 18.85 | 18.03, 18.55 | Started after 20 s, and ready **38 s** later |

The client in these runs left a silent node after about 1.25 s. It now waits 5 s (section 13), which those who talk to a paused node will feel.

**The return cost more than the kill.** The cold JVM got its shards back at once. The first time, the cluster gave about 9,500 answers of 429 in 20 s, and the p99 of
the worst 30 s was 20.7 s. It now [takes them one by one](failover.md#a-rolling-restart-at-half-load).

**Restart time was not flat.** Both times the node served its API after 3.3 s, so the difference lies in catching up. The [likely cause](storage.md#catching-up-from-the-log) was found later. Its history had the same size,
being at the budget, and it held ten times the ids. Three minutes later, after a SIGTERM and no wait, the same node was ready in 10 s.

| 60 of 600 workers | Confirmed reads restarted | After, p50 / p99 / most, s | Writes in doubt |
| --- | --- | --- | --- |
| Killed | 1,116 | 0.14 / 0.25 / 1.6 | 207, each naming a killed worker. 182 were open at the tool. |
| Cut off for 30 s, as one machine | 1,038 | 1.65 / 1.88 / 2.7 | At least 282. All were settled once it was back. |

The one read over 2 s came just after another attempt's 503, so it may be a plain retry. Guessed reads come back later: 12 of 1,770 and 68 of 1,455 took over 2 s.
The other 25 doubts never reached the tool, so they were on their way. At the end, every other open doubt was a connection that the tool had closed: 7,434 of them.

A seventh coordinator joined, and the cluster was balanced 38 s after its start. `members remove` took 43 s. Neither caused a 429.

All six were then restarted in turn within 85 s, each as soon as the one before it was ready, which took 9 to 14 s. No workflow failed. But **requests were refused**:
a client that never retries got 429 for 426 of 35,122 submissions, and 503, "ask another", for 9 of 34,681 long polls. No connection broke in mid-request.
The p99 of the worst 30 s was 31.7 s, since several JVMs were cold at once. Readiness now waits for the node to carry its shards.

## 12. Capacity on 3, 6, 12 and 24 coordinators

Each had 2 cores, and every three had one more machine for workers, tools and load. The mode was `parallel`, with 24 shards. The load rose by 20 a second for each
coordinator, once a minute. We measured 30 s of arrivals in each step. Unloaded, on three coordinators, p50 / p99 was 12.1 / 24.3 s.

| Coordinators | p50 / p99 at 120 a second each | At 140 | At 160 | Highest rate with both within 10% | Of linear | By p50 alone |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 12.5 / 24.8 | 12.7 / 24.6 | 13.0 / 24.9 | 480 | | 480 |
| 6 | 12.5 / 24.6 | 12.6 / 24.5 | 13.2 / 25.8 | 960 | 100% | 960 |
| 12 | 12.5 / 24.5 | 12.8 / 24.8 | 13.2 / 27.4 | 1,680 | 88% | 1,920 |
| 24 | 12.5 / 24.6 | 13.0 / 27.3 | 14.7 / 62.9 | 2,880 | **75%** | 3,360, or 88% |

The goal was 80%, and a step is 12 points of it. At 120 each, all four sizes were about 80% busy on average, so more nodes added little work. But among 24, the
machines were 60% to 95% busy under the same load, and shards are not moved off a slow one. We take that for the limit. No mismatch was found in 2.15 million workflows.

## 13. Impatient clients kept a cluster down

At 180 a second each, four new load generators took over. Twelve coordinators went on ending about 2,070 a second, with a p50 of 15 to 20 s. Three and six **collapsed**.
Three fell to 50 a second, and recovered two minutes after the load had stopped. Six ended under 50 a second for five minutes, with 135,000 clients waiting.
We then killed the generators, so that run is void as a check. The cluster drained in 45 s.

Stack samples showed the API's one event loop in TLS handshakes, closing streams, and reading submissions. To leave a paused node sooner, the benchmark had begun
to drop a connection after 1.25 s without an answer to its pings. So every slow moment made all waiting clients reconnect and send again.

| The client's patience | Coordinators | Ended a second, at 180 to 220 offered to each | p50 at the end |
| --- | --- | --- | --- |
| 1.25 s | 3; 6 | down to 50; to 10 | over 50 s |
| 10 s | the same 6, now warm | 1,070 to 1,240 | 15 s |
| 5 s (`a05e2ff`) | 3 new ones | 460 to 630 | 17 s |

Only the benchmark was changed. **The server had no defence against such clients**, and the Java client was not tried. It has [some now](admission.md#the-queue-in-front-of-the-api), measured on one machine only.

## 14. Power loss and partitions

`forkline faults --api --seed 7301` at `c2e2663` ran for 8 minutes, on three coordinators of 4 cores with mutual TLS. One coordinator lost power twice, and all did twice.
Ten partitions were full, one-way, partial and flapping. It found no violation in 52,800 workflows and 530,785 steps.

A one-minute trial at `7160320` also passed, but its cold coordinators of 2 cores could not carry 110 a second. After a power loss of all, they took 68 to 131 s to be ready.

Setting up found one bug. With `FORKLINE_CA` set, a release's first command took 87 s, since the rehearsal for its class archive spoke TLS to a plain server (`4350a43`).
We first blamed the fresh machines.
