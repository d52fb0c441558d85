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

Most pauses were 20 to 45 ms under all of them, and some were 60 to 130. A larger heap saves perhaps a third, for over a gigabyte on each node, so the flags stay.
The next thing to try is to drop an entry from Ratis's cache once every replica has it.

## Workers

| Option | Result | Verdict |
| --- | --- | --- |
| The serial collector | 8 to 22 ms a second. Pauses of 20 to 60 ms, and over 100 for a full collection. 88 MiB when idle. | Kept |
| A young generation of 256 MB | 2 to 4 ms a second, but pauses of 60 to 137 ms | No |
| G1, `3cd1c872` | 7 to 18 ms a second. Pauses mostly under 35 ms, and 58 at worst. 109 MiB when idle, and up to 570 when busy. | No: 600 workers would take 12 GB more. |
| Less inlining | At about 110 calls a second from cold, compiler and worker together took 143 ms a second against 187, and then 105 against 122. One run. | Taken |
| That, and compiling three times later | 140, and then 125 | No |
