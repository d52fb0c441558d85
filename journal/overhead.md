# What a step costs

The goal was 15,000 steps a second on 10 cores, at 0.37 ms of CPU each. **We did not reach it.** We carry 7,200 at about 0.65 ms.
The test is `bench overhead`, with three workers, and everything pinned to 10 virtual cores. The JVMs start cold, at the full rate.

## The first profile

async-profiler, 7,300 steps a second, 12 s, on a crowded machine. The coordinators took 0.64 ms a step and the workers 0.08.

| Coordinators' threads | Share |
| --- | --- |
| The JIT compiler, still busy half a minute in | 22% |
| Leaders | 19% |
| Raft: sending, logging, fsync | 18% |
| Applying batches to RocksDB | 14% |
| Garbage collection | 9% |
| The API | 8% |
| Links | 6% |

Across those threads, the codec was 9% and the planner 7%. The profile is flat: no one fix could halve it.

## Bottlenecks, in the order met

1. **A packet for each message.** A link that carries over 500 messages a second now gathers them for 4 ms. That raised the median gap
   from 1.7 to 5 ms. We expected it to help the workers most, and their CPU did not fall (0.10 to 0.11 ms before, 0.11 to 0.12 after).
   It was never measured alone, so it may not earn its delay.
2. **The compiler.** With less inlining it took 41 µs a step instead of 96 (one run each, both overloaded, with different heap limits).
   With C1 alone it took nothing, but leaders took 160 µs, against 132 beside it.
3. **A busy worker's full collections** came every 10 s and took 150 to 240 ms. `HeapKeeper` now rests for 200 times its last pause. Our first try,
   500 times, let a worker grow to 733 MB. Rarer full collections also keep the young generation small: in that run all pauses together
   doubled, while the long ones became rare. G1 did a little better (longest pause 34 ms against 42, one run); we kept the serial collector for its size.
4. **Learning what cannot be learned.** After 5,000 results with no right guess, only one workflow in eight asks or teaches the predictor.
   One right guess ends that. The price is slower learning until then.
5. **Coordinators' pauses. Not fixed.** At 15,000 steps a second each node promotes about 40 MB a second, and is paused a quarter of the time,
   for up to 200 ms. A 1 GB heap with a 25 ms goal paused for 40% of the time. ZGC did not pause, but took 82 µs a step against G1's 47, and fell far behind.
   Those two ran beside other clusters, which took CPU from each other.
6. **Falling behind feeds itself. Not fixed.** Once the 10 cores are full, the tools answer late, so more calls are open, each on its own connection.
   At 15,000 steps a second we saw 29,000 connections, then silent workers, then a tool server out of files. In such runs workers spend much of their time
   in the kernel; we suspect the search for a free port. HTTP/2 to tools, or a bound on a worker's connections, would be the next thing to try.
7. **CEL declares all its functions for each check.** A leader compiles a runbook on first use, so submitting one of 2,000 steps took 1.2 s.
   Plain paths now skip the declarations: 0.2 to 0.3 s, and applying it fell from 2.6 s to about 1. It still happens on the leader's thread.

## Before and after

`--rate 600 --warmup 30 --measure 15`, on a quiet 32-core machine. The two commits ran at the same time, on separate cores, three times.

| | Before, `315d3ac` | After, `20e01f0` |
| --- | --- | --- |
| CPU a step, ms | 0.84, 0.92, 1.33 | 0.65, 0.58, 0.67 |
| Gap p50, ms | 1.7, 1.7, 11.7 | 5.1, 5.5, 5.2 |
| Gap p99, ms | 52, 54, 9,052 | 34, 44, 51 |
| API requests retried | 18,631, 5,724, 55,498 | 0, 33,633, 992 |

A run with many retries catches up while it is measured, which flatters its CPU a step.

## The rig's false mismatches

The benchmark's client closed any connection that missed four pings, so that it could turn from a paused node to another. It did the same to a
starved tool server, whose record of a workflow is given only once. Calls to tool servers now wait out a stall. The checks are unchanged.
