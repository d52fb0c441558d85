# What a miss cancels

A refuted guess can take every later call with it, as a processor flushes its pipeline, or only those whose arguments it changed. We built both. The flush is `f8b7599`: when a step's turn shows that it was called on wrong arguments, all later calls are dropped and planned again.

Figures are from `forkline lab --width 1 --no-hedges`, on the planner of `1dc2903`, with the options in [docs/data/lab.md](../docs/data/lab.md). They read p50 / p99 times shorter than serial, at times the calls.

| After a miss | `chain` | `rejoin` | `incident` |
| --- | --- | --- | --- |
| Discard every later call | 2.02 / 1.84 at 1.57 | 2.26 / 1.96 at 1.41 | 1.94 / 1.57 at 1.16 |
| **Keep each call until its step is confirmed** | 2.03 / 1.88 at 1.56 | 2.43 / 2.42 at 1.14 | 1.95 / 1.59 at 1.12 |

Keeping is never worse, and where paths rejoin it wastes a third as much. We expected a larger gap on `incident`. A likely reason is that the planner starts few doubtful calls there with one guess, so a flush finds little to drop.

Keeping is also less code. A call is named by its arguments, so the corrected path just looks it up. No tree of forks is stored or torn down: each plan grows one from the real results, and a refuted fork is simply not in it. The cost is that a wrong call's result stays in memory until its step is confirmed.

## Hanging up

A cancelled call is left to finish. This was reasoned, not measured. The benchmark's tools keep working after a hang-up, as many real ones do, so hanging up would free nothing there. It would lose the connection, and the moment at which the tool's slot is really free.
