# Garbage, and the collectors' flags

## The problem

At 400 workflows a second, a step of `incident` allocated 300 KB, and collectors took 134 µs of it. The aims were 20 µs, and no pause over 50 ms. **Neither is met.**

[The codec](positional-codec.md), [the worker](lean-worker.md) and the planner together brought that to 198 KB. History files came after these runs.

## What costs

A collection costs what survives it. Each coordinator promoted about 40 MB a second, or 30 KB for each step over the three, and kept 700 MB live.
By its settings Ratis keeps each group's open segment and the one before on the heap, so every entry survives on every replica. We take that for the largest part, but made no heap dump.
The largest single source of garbage was `Snapshot.scan`, at 30 KB a step. It no longer copies what it only sums, which was 22 of those. We did not profile that again.

## Coordinators

Each node of one cluster had other flags. The figures are milliseconds a second in the collector's threads, over 20 to 25 s. A window with no marking cycle flatters its flags.

| Flags | Run | Collector | Resident, GB |
| --- | --- | --- | --- |
| As they are | 1; 3 | 96; 121 | 2.1; 1.9 |
| `GCTimeRatio=99` | 1 | 36, no cycle | 3.9 |
| `GCTimeRatio=24` | 3 | 80 | 3.2 |
| `MinHeapFreeRatio=65` | 3 | 103 | 3.0 |
| `MinHeapFreeRatio=80`, no concurrent refinement | 1 | 38, no cycle | 3.4 |
| `GCTimeRatio=49`, no concurrent refinement | 2 | 90; 61, no cycle | 3.8; 3.6 |

Most pauses were 20 to 45 ms under all of them, and some were 60 to 130. A larger heap saves perhaps a third, for over a gigabyte on each node, so the flags stayed then.

## Less that survives

A histogram bore the guess out: of 176 MB live, 111 were byte arrays. Each row below is one run, in which each coordinator had its own flags. CPU is the collector's, in µs a step as if all three had them.

| Change | Live, MB | CPU | Pauses, ms | Verdict |
| --- | --- | --- | --- | --- |
| Before | 176 | 96 to 110, a third of it in refinement | | |
| No concurrent refinement, `-Xmn1g` | | 45 | 70 to 196 | |
| The same without compact headers | | 62 | 68 to 225 | Compact headers stay. |
| The parallel collector, `-Xmn1g` | | 43, and the other threads were no quicker | 53 to 236 | No |
| Applied entries leave Ratis's cache (`EntryCache`), with [fewer copies](set-aside/applying.md). Old flags. | 113 | 55 | 25 to 47 | Taken |
| That with Shenandoah | | 59, and the leaders took 27 more | Under 1 | No. It is the choice for whoever needs short pauses more than CPU. |
| That with no concurrent refinement, and `GCTimeRatio=49` | | 33 | 25 to 49 | Taken, but with 19: at 49 a process grew from 1.2 GB to 3.3. |
| Spent calls and long polls let go of their values | | No change. A collection promotes 42 MB in place of 75. | 28 to 61 | Taken, since marking cycles are that much rarer. |
| That with a goal of 30 ms | | About 5 more | 21 to 37 | The goal is 40. |
| At 1,200 a second, on cores that were overloaded: more mixed collections | | 54 against 51 | A median of 89 against 77 | No |
| That, and a young generation that may shrink to 2% of the heap | | 56 | A median of 61 | Only the 2% is taken. |

Ratis cannot load a segment that it is still writing, so a leader reads a dropped entry from the file itself, by its offset.

Half of what was promoted was dead. A call or a long poll outlives a collection, and is then old. Its result is young, and stays reachable from the dead old object until the next marking.
What is left is small objects, whose number follows the live workflows.

Before the last row, an audited run at 400 a second had 34 to 40 µs in the coordinators' collectors, and about 15 in the workers'. The coordinators' median pause was 31 ms. Three of 121 were over 50, and the longest took 63.

## The pauses that are left

Two more runs at 400 a second, with other flags on each coordinator. Pauses are those after the first 50 s. In the second run, the host stole half a core.

| Start | Flags | Collector, µs a step | Median and longest pause, ms | Resident, GB |
| --- | --- | --- | --- | --- |
| After a ramp | As they are, on two nodes | 24 to 42 | 29, 44; 28, 40 | 1.2 |
| | A goal of 30 ms, `GCTimeRatio=32` | 18 to 43 | 25, **58** | 1.5 |
| Cold | As they are, but for full headers | 24 | 32, **76** | 2.5 |
| | `GCTimeRatio=32` | 32 | 33, **62** | 2.8 |
| | That, and a goal of 30 ms | 34 | 28, **65** | 2.8 |

So the flags stay. A lower goal moves the median, and not the longest, which have two causes that it does not govern.
A cold start grows the heap to its limit, and young collections then promote into memory that was never touched: each long one spent 40 to 80 ms of CPU in the kernel. The others are remarks.

## Workers

| Option | Result | Verdict |
| --- | --- | --- |
| The serial collector | 8 to 22 ms a second. Pauses of 20 to 60 ms, and over 100 for a full collection. 88 MiB when idle. | Kept |
| A young generation of 256 MB | 2 to 4 ms a second, but pauses of 60 to 137 ms | No |
| G1, `3cd1c872` | 7 to 18 ms a second. Pauses mostly under 35 ms, and 58 at worst. 109 MiB when idle, and up to 570 when busy. | No: 600 workers would take 12 GB more. |
| Less inlining | At about 110 calls a second from cold, compiler and worker together took 143 ms a second against 187, and then 105 against 122. One run. | Taken |
| That, and compiling three times later | 140, and then 125 | No |
