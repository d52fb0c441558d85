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

## 8. Taking over a busy shard: not fixed

A coordinator was killed at 1,700 a second, with about 700 live workflows in each of its 4 shards. From a profile of the new leaders:

| Seconds after the kill | |
| --- | --- |
| 0.6 to 1.2 | Elected |
| 0.9 to 1.7 | Workflows loaded |
| 1.1 to 2.0 | 1,008 workers have said what they hold |
| 2.0 to 3.3 | The median stalled call reaches its tool |

Two other shards, left with one follower each, changed leader 4 s after the kill and stalled for 2 s. We did not find why.
Asking the workers while the shard loads would save about 0.3 s. It was not tried.

We lost ten minutes here to a wrong script. It hashed ids without their namespaces, so every shard seemed to stall, and we suspected the leases and the workers.

When a coordinator is paused or cut off, the slowest workflows are those whose *client* was talking to it. The benchmark notices after 4 to 5 s, and
a new connection takes 10 s to fail. It now sends such a node one request at a time (`62288c1`).

## 9. Many small coordinators: not fixed

24 coordinators of 2 cores carried about 2,300 a second. Offered 2,900, they ended fewer, and the accepted workflows' p50 rose from 13 to 24 s.
Admission watches the leaders' queues and the heap, but not the time that a commit takes, which we suspect. Counting that would also refuse work on
a cluster that merely has slow disks, so we left it. The tools' limits also cost 13% of the Java samples there, since each of 24 nodes reports on each of 72 tools.
