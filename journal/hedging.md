# Hedging slow reads

With every guess right, a workflow still waits for its slowest read. A quarter of the variance of a benchmark tool's time is drawn afresh for each attempt, so a second attempt can beat the first. The question was whether that call is better spent on a guess.

Figures are from `forkline lab` at `5c463b7`, with the options in [docs/data/lab.md](../docs/data/lab.md), and read p50 / p99 times shorter than serial, at times the calls.

| | `chain` | `rejoin` | `incident` |
| --- | --- | --- | --- |
| `--no-hedges` | 1.99 / 1.84 at 1.56 | 2.44 / 2.47 at 1.17 | 2.12 / 1.77 at 1.20 |
| **Hedges by price** | 1.99 / 1.91 at 1.57 | 2.51 / 2.60 at 1.28 | 2.19 / 1.84 at 1.28 |
| Hedges, `--budget 2.5` | 2.18 / 2.09 at 2.13 | 2.75 / 2.84 at 1.70 | 2.40 / 2.01 at 1.68 |
| Every guess right, no hedges (p50) | 2.71 | 2.72 | 2.42 |

An earlier, smaller trial gave the calls to guesses instead, by halving their price. `rejoin` then reached 2.44 at 1.21 and `incident` 2.14 at 1.25, against 2.47 at 1.27 and 2.16 at 1.27 with hedges. That is about the same return for each call, but halving the price found few more guesses to make. Hedges keep paying, and only they can pass the ceiling. We kept them. On `chain`, where guesses use up the budget, few are made, mostly for late workflows.

The usual hedge is sent when a call is late. That fails here: a slow call is mostly slow again, so the second attempt starts far behind. Ours is sent within the first 30% of the step's median time, and only if the workflow is likely to wait for that call. Allowing 60% changed nothing at p50.

Hedges would also shorten `noise`, where every read is on the critical path. We make none while guesses are going badly, since that is also what an outage looks like, and then tools need fewer calls.

The quarter is assumed, not learned: the planner never sees the slower attempt's time. A tool whose time is wholly fixed by its arguments gets useless hedges, up to 0.19 for each needed call.
