# What a light load costs

## The problem

At 25 workflows a second, a step of `incident` costs six times what it does at 400. The goal is a third of 467f7b0b's cost, and **it is missed**.

One run on ten quiet cores, from 80 to 95 s after the load began, took 4,215 µs a step:

| Part | µs a step | How we know |
| --- | --- | --- |
| The compilers | 970 | Their threads |
| Raft's rounds and applying | 970 | Their threads. About 120 rounds a second, with three syncs each. |
| Leaders; workers | 605; 600 | Their threads |
| Links; the API | 285; 255 | Their threads |
| Timers, and the guard's mail | 255 | Their threads |
| Collectors; lessons | 160; 80 | Their threads |

A step switches threads 24 times, against 1.5 at 400. By the profile a sleep and its wake-up take 25 to 30 µs, so they are about 650 of the above, before the cold caches that each leaves.
What an idle cluster does anyway is about 500 of it.

## Compiling sooner

Coordinators have `CompileThresholdScaling=0.25`, and workers none. We first gave each node of three clusters its own flags. These are milliseconds of CPU a second, as work + compilers, in one run.

| Flags | Coordinator, 0 to 30 s | 85 to 110 s | Worker, 0 to 30 s | 85 to 110 s |
| --- | --- | --- | --- | --- |
| Scaling of 1 | 448 + 203 | 287 + 61 | 69 + 35 | 61 + 8 |
| 0.25, on two nodes | 404 + 331; 315 + 269 | 262 + 71; 264 + 72 | 54 + 77; 51 + 70 | 50 + 14; 49 + 15 |
| 0.05, and 0.08 for the worker | 365 + 460 | 231 + 27 | 43 + 130 | 48 + 11 |
| 0.25, with half the inlining | 344 + 263 | 282 + 43 | 52 + 58 | 57 + 9 |
| 0.25, with no uncommon traps | 327 + 287 | 285 + 77 | 52 + 76 | 55 + 15 |
| The quick compiler alone | 243 + 68 | 395 + 2 | 61 + 15 | 90 + 1 |

We had expected the last row to win. Its work grew by half with no change in its code, as the other JVMs stopped compiling. We take it that waking an idle virtual core costs more than sharing a busy one, but did not test that.

Then whole clusters ran side by side, with and without 0.07 on all nodes. `FORKLINE_JAVA_OPTS=-XX:CompileThresholdScaling=0.07` repeats it. None had a mismatch.

| Workflows a second; seed | CPU a step, µs: as shipped; 0.07 | p50, s | Calls a workflow |
| --- | --- | --- | --- |
| 25; 7512 | 3,752; 3,010 | 8.36; 8.35 | 13.55; 13.53 |
| 25; 7514 | 3,952; 3,155 | 8.45; 8.44 | 13.70; 13.74 |
| 25; 7501, both on the same ten cores | 3,940; 3,446 | 8.12; 8.18 | 13.85; 13.55 |
| 400; 7513 | 556; 550 | 8.33; 8.32 | 13.48; 13.48 |
| 400; 7511, on a host that was short of CPU | 668; 689 | 8.41; **8.77** | 13.28; 13.25 |

**Not taken.** It saves a fifth in a light load's second minute, but only by doing in the first what would be done later. A coordinator spends 2 to 4 more seconds of CPU on its start, and where CPU was short, workflows waited longer.
That is when a restart matters most. An idle cluster in its third minute took 0.097 cores of work with 0.1, against 0.125, but its compilers took 0.065 against 0.054.

## Not built

| Option | Why not |
| --- | --- |
| [Ticks](ticks.md), or [a longer linger](rounds.md) | Each would save about a tenth of a core, for 1% to 2% of every wait. Both together would still miss the goal. |
| One busy worker in place of three | A workflow's forks would all be lost with it. |
| A worker's heap kept five times its live size, at 400 a second | Its collector took 16 to 26 ms a second, against 15 to 32. Half of what is live is byte arrays, which we take for results that no leader has yet let go. |
