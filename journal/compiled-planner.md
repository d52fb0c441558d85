# A planner of arrays and integers, and the leader's own CPU

## The problem

Planning, the predictor and gossip took 190 µs of a step's 1,830, and 62 KB of garbage. A workflow is touched about once a second, so all of its memory is cold: a look-up by name cost about as much as a small expression.
There are only 1.2 trees a step, so the aim was a cheap tree, not fewer.

Figures are µs a step over all nodes, for `bench incident` at 400 a second, with three coordinators and six workers on ten cores. Each column is **one** profiled run on a fresh cluster.
The machine was shared: the rig's own cost, which shows its speed, is in the last row. The builds were not run alternately.

| | Before | Arrays, tables and gossip (`437026cc`) | Shortcut, timers, trims (`43ccab63`) | Batched threads and the new codec, and [new guesses](pieces-of-names.md) (`f0fdf93a`) |
| --- | --- | --- | --- | --- |
| Planner | 126 | 68 | 61 | 49 |
| Predictor | 30 | 19 | 22 | 21 |
| Gossip | 34 | 7 | 8 | 8 |
| Their garbage, KB | 62 | 9 | 8 | 9 |
| CEL and templates | 32 | 31 | 17 | 14 |
| JSON, workers' too | 44 | 40 | 29 | 22 |
| Timers (`Alarms`) | 16.5 | | 2.5 | |
| Leaders' threads in all, unprofiled | 441 | 365 | 343 | 224 |
| The rig | 322 | 312 | 347 | 307 |

With the quick JSON paths too (`5735a7fe`), the first three took 47, 20 and 8, JSON 17, and the leaders' threads 218, beside a rig at 310. Visiting only the clues that matter came later, and was not measured.

The aims were 70 for the first three together, and 110 for the leaders' threads. Both are missed. Most of the last column's gain is not the planner's: a thread that takes a batch finds its code and tables warm.
The first run's window held the predictor's save, which is 8 KB of its garbage.

With one shard, whose thread never cools, the leader took 104 µs a step and carried 727 workflows a second, against 320. Offered 1,000, it fell behind and shed its guesses, with its thread busy 70% of the time.
The collector took 146 µs a step there, so its pauses are the suspect. That was not traced. A later run, also before history files, fell behind at 850 in the same way.

## What was done

| Change | Why |
| --- | --- |
| A tree lies in its thread's `Workspace`, as numbers only. A set of guesses is one `long`. | A pool of objects would pay the collector's barrier at each store. |
| Values and forks are numbered for each workflow, and one `Memo` maps a combination to its outcome. | It replaces two hash maps of lists for each step. |
| `GuessingRules` holds what tools allow, for a program and an edition of the catalog. `Prefix` keeps its tools likewise. | Each guess worked out `never_guess` again, and each plan looked up dozens of tools. |
| Futures count integer ticks, and ask how a guess follows its arguments only where those can change. | |
| Clues come from the arguments' tree as it is rendered. A topic keeps its patterns parsed, and a lesson writes one only for a new answer. | |
| A clue that has proved useless hears one lesson in eight. | |
| Gossip carries each lesson that the predictor is short of, and 16 others a message. | The choice is made before the answer is seen. Sending only surprises would skew the others' counts. |
| `Shortcut` evaluates scalar tests and sums. `Skimmer` and `PlainText` read and write plain JSON. | Each gives up at anything unusual, and a seeded test holds it to the library's answer. `Shortcut` is held to its cost too. |

## Not built

| Idea | Why not |
| --- | --- |
| Values and evaluations shared by all workflows | It pays only where arguments repeat, and real ones hold a time. It also keeps values past their workflows. |
| A kept forecast for each topic and argument | Each lesson moves the odds of all the topic's tallies, and there is a lesson for every few guesses. The dear part was the parsing. |
| Learning from a sample of a node's own results | A prototype had made a cold cluster's median 5% longer. |
| Striping `ByteBudget` and the guard's locks | `ByteBudget` takes 2 to 4 µs, and the gates about 10. Only one needless lock was removed. |

What is left is flat: no class of the leader takes over 12 µs. Next would be the three evaluations of a step's real arguments, the store's read for each answer (10), the seals (4), and a workflow's many small objects.

## A third pass, which found nothing

By then the leaders took about 170 µs a step, and the planner 75 of those. Each row is one run at 400 a second, in which one or two of the three coordinators had the change.

| Guess | Tried | Leaders' threads, µs a step: with; without |
| --- | --- | --- |
| A workflow works out the meaning of the same tree several times. | Remembering it by identity (`c81f83e4`, reverted). The lab's output was the same to the digit. | 171, 171; 171. Its own frames fell from 3.7 to about 3. |
| Classes and native memory lie on small pages. | Moving 164 MB of those to huge pages, from outside | 162, 159, 154; 159, 163, 152 |
| Too little is inlined. | The JDK's own limits, which doubled the compiler's time | 191; 191 |
| Compact headers crowd classes into a few cache sets. | Full headers | 196; 191 |
| Much still runs unoptimised. | A profile by tier | Under 2 µs did. |

Nor is it mostly cold code, as [we had thought](one-shard.md): at 120 a second the leaders took only 219. What is left is the work itself, on each workflow's own cold objects.
To halve it, a workflow's state would have to be a few arrays, and a busy node would have to plan and learn less. The first rewrites the code around the commit rule, and the second changes the waits. Neither was tried.

We first ran such trials on three cold clusters side by side. All twelve runs are void: that machine waited for its host for 1,300 to 2,400 CPU-seconds in each round, and guessing was shed.

## The waits

`forkline lab --share 0.02 --coordinators 3`, seed 1: times shorter than serial at p50 / p99, and the calls.

| | Before | Arrays alone | Tables and capped gossip too |
| --- | --- | --- | --- |
| `incident` | 2.136 / 1.920, 1.257 | 2.152 / 1.931, 1.266 | 2.148 / 1.920, 1.264 |
| Its second 30 s from cold, on six coordinators | 2.125 / 2.055 | 2.118 / 2.017 | 2.118 / 2.017 |
| `chain` | 1.984 / 1.924, 1.581 | 1.985 / 1.924, 1.582 | 1.982 / 1.919, 1.581 |
| `outage`, its last minute | 1.285 / 1.184 | 1.286 / 1.220 | 1.282 / 1.198 |
| `storm` | 1.027 / 0.822 | 1.028 / 0.822 | 1.015 / 0.816 |

We blamed the cap for `storm`'s 1%, then idle clues, then memory. Undoing each changed nothing. The lab itself had changed in between: on seed 2, the commit before the new planner has the same loss in the mean.

## Pools

`PoolOrigins` gives each step the pool of its tool, and those of all steps that reach its arguments. A pool's call takes no argument from a guess at a step with another pool among those.
Such a step is no clue either, since a guess may echo its clues. A topic's name holds its pools, so a tool that moves starts cold, and a workflow that sees one move stops guessing.
A guessed condition carries no value, and is allowed. `PoolValuesTest` failed with each of the four rules taken out. The simulator's oracle checks none.
