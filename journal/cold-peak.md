# The peak from cold, and ten times it

**Method.** `bench incident --modes speculative --rate 1700` on a new cluster of three coordinators and 600 workers in 24 processes, with five tool servers and the generator, all cold, on 32 cores.
Each row is one run, and the host was short of CPU in most. The usual p50 is 8.3 s. Every mismatch that we read was of a workflow that outlasted the run's patience of 60 or 120 s.

| Build | Shards | 429s | p50 of the first and the last arrivals, s | Workers' cores, late in the run | Mismatches |
| --- | --- | --- | --- | --- | --- |
| b0f16d8d | 24 | 312,292 | 61.9, 44.2 | 8.5 | 135 |
| Half an hour later, with no limit in admission | 6 | 0 | 19.4, 12.3 | 11.3 | 0 |
| That, with workers filled process by process | 6 | 0 | 19.5, 13.8 | 9.3 | 0 |
| The same | 24 | 0 | 14.9, 9.2 | 10.7 | 0 |
| The same, with the quick compiler only | 6 | 0 | 17.8, 25.1 | 6.2 | 2 |
| Process by process, with the limit | 6 | 28,634 | 15.0, 9.6 | 15.2 | 0 |
| The same, with a ramp of 45 s | 6 | 160 | 12.4, 10.2 | 6.3 | 0 |
| 99faee7e, twice | 24 | 142,474; 94,949 | 24.5, 19.1; 19.3, 12.5 | 10.4; 8.8 | 2,344; 3 |
| **Room by process**, in turn with those | 24 | 25,495; 8,584 | 16.9, 8.9; 15.3, 8.3 | 6.4; 4.3 | 0 |
| The same | 6 | 12,324 | 13.8, 8.3 | 3.5 | 0 |

**The first bottleneck was the workers.** Each had an equal part of its process's open files, which was room for 266 calls. A profile was flat, over dozens of threads that woke for a call or two.
We had suspected the kernel's search for ports, which did not show. Room is now counted for the process, so one worker can take it all. The two switches above were a line each, and were not kept.

**The goal is missed.** The last row is 18% over the usual wait from 15 to 30 s, and within 1% after that. Cold code sets off admission's limit, and the predictor starts untrained.
Without the limit nobody is refused, but all who are accepted wait, so it stays. Six shards looked worse than 24 before the leader's and the workers' changes, and not after.

## A rig for 17,000 a second

For each 1,700 a second a generator takes 2.3 cores and the tools 3.3, so ten generators and 49 tool servers should fit twelve machines. That is arithmetic.
Generators now start at one moment, can ramp up, and write histograms that `bench sum` adds. A process holds 20,000 sockets and a tool has one URL, so the rig cannot put the peak in one namespace.

## 1,000 nodes on one machine

Three coordinators take a rising load, the rest join, the shards grow, and one is killed. All links have TLS.

| Coordinators; workers; shards | Load; cores | Result |
| --- | --- | --- |
| 8; 48; 3 to 24 | 150; 10 | The growth took 8 s. No 429, no doubt but the tools' own, and no submission over 2 s. 16,431 were right. |
| 24, joining at once; 976 in 61 processes; 6 to 96 | 800; 32 | **Failed.** The growth took 145 s, submissions up to 67 s, and 168 writes went in doubt. Links were closed or dropped 2,850 times. All 104,302 were right. |
| The same, three at a time, with patient workers | 400; 32 | **Failed**: cut off after 340 s, and so not checked. The copy took 65 s, and the seal about 1 s. Workers made 22,000 links after the first 3,000, and 7,800 of them in the last 30 s. |

The last used 29 cores, with 85 cold JVMs, so it cannot tell a fault of the design from a full machine. The late storm of links is not explained. We suspect that handshakes, which share a thread with the beats,
silence coordinators, so that workers dial more. **The question for several machines** is whether that happens with cores to spare.

[Storms of links](link-storms.md) and [refusing later](leeway.md) have what followed.
