# Shards that were passed on and on

**Problem.** [Leadership follows health](health.md), and was tuned with six warm coordinators of which one was made ill. With 24, or with all of them overloaded, each move made the next node look ill.
Its heir loads thousands of workflows, shakes hands with a hundred workers, and gets every open request again.

| What showed | Cause | Now |
| --- | --- | --- |
| In a general overload, nodes lost their lease in turn and gave all their shards away. | One reading was enough, against a peer's word that could be older than the lapse. | `LeaseLapse` waits 1 s, or 5 s where neither the node nor most of its peers have room. |
| 21 coordinators joined at 1,700 a second, and nodes fell sick 25 times in a minute. | A cold node's first shard is late, and its idle peers have no delay at all. | A node that is compiling, or leads only one shard, is not called behind. |
| From 13,000 a second, one of 24 was behind every 3 s. Nodes led from one to eight shards. | A second of delay was proof, and among many nodes one always has that. | `LastingDelay` wants 10 s, for each shard that goes. |
| One of those gave all its shards away. | Once it was sick, a single reading changed the cause to a starved CPU. | The graver cause needs its own second. |
| A node gave both its shards away while its host stole two cores, and its work waited 66 ms. | A probe's wait of 60 ms was enough. | It takes 100 ms while real work keeps up. |
| On one full machine, nodes saw room at their peers. | The JVM counts stolen time as idle, and cores that the process may not use. And only a node under suspicion did the probe's work, so the others seemed quicker. | `IdleCores`; all do the work on a full machine. |
| Each change of leader silenced the nodes that heard of it. | They moved thousands of open requests on the thread that carries the beats, with a stack trace for each. That was half of the thread's time in a profile of a collapse. | Another thread moves them, with no traces. A request with no leader looks again after 500 ms, not 100, since news of one wakes it. |
| No limit began while shards kept moving. | Each move excused the delay for another 15 s. | No excuse holds once guessing has been off or cut back for 15 s. |

## Measured

`bench incident` from cold, with a ramp of 40 s and 40 s at the full rate, 12 shards and one worker process. bdfc175e and 635f62b0 ran alternately, twice each, on a machine whose host was short of CPU. The changes were not measured apart.

| Three coordinators share three cores, at 900 a second | bdfc175e | 635f62b0 |
| --- | --- | --- |
| Sicknesses; those for a lease | 20 and 15; 14 and 10 | None |
| Times that a coordinator fell silent | 16, 7 | None |
| Workflows checked 120 s after the start, of 54,000 | 1,718; 5,561 | 22,291; 18,761 |

We had aimed at 1.5 times their capacity, but cold they carried well under half of that rate. All four runs were cut off before their end, with no mismatch so far.

| One has a single core, and two share four, at 700 a second | bdfc175e | 635f62b0 |
| --- | --- | --- |
| The small node's shards | Went back and forth, with 22 sicknesses; fell from four to one | Fell from four to one, with no sickness, both times |
| 429s | The run did not end; 3,505 | 24,080; 5,709 |

So [leaders by load](leaders-by-load.md) works on real processes, but **the small node refused before it had given enough away**, and the new build refused more than the old one's good run.
Waits were long in all of these, with a p50 of 12 to 40 s. We suspect that the lone worker process ran out of files, and did not check.

**It still collapses on cores that are starved enough.** Three coordinators shared two cores with a busy machine's other work, at 450 a second, of which they could carry perhaps 100.
Whole processes paused for up to 3.5 s, so peers overthrew their leaders, and the generator gave up all its open requests whenever a node was a second late.
After 90 s, 2,390 workflows had been checked at 7ae9e969, and 3,541 at ee6d8942. With only the requests moved off the beats' thread, it was no better than before.
