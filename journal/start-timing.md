# When a fork starts

Figures are from `forkline lab` at `5c463b7`, with the options in [docs/data/lab.md](../docs/data/lab.md), and read p50 / p99 times shorter than serial, at times the calls.

A floor on the odds treats all calls alike. But a workflow ends with its slowest read, so an early log search may save seconds, and an early config lookup nothing. We gave a wasted call a price in milliseconds, and estimate from 32 sampled futures what each delay would cost.

| Rule | `chain` | `rejoin` | `incident` |
| --- | --- | --- | --- |
| Floor of 0.4, first predictor (`7a4a7fa`) | 1.93 / 1.81 at 1.43 | 2.15 / 2.20 at 1.14 | 1.80 / 1.54 at 1.12 |
| By price: start now, or when sure (`--no-delays`) | 1.91 / 1.66 at 1.62 | 2.52 / 2.63 at 1.28 | 2.21 / 1.88 at 1.32 |
| **By price, also weighing short delays** | 1.99 / 1.91 at 1.57 | 2.51 / 2.60 at 1.28 | 2.19 / 1.84 at 1.28 |

Delays matter where doubt piles up along a chain. Elsewhere they trade a little wait for a few calls.

## What failed

These trials ran five of `chain`'s runbooks, while the planner was being written.

- **Being realistic about the other calls.** If each decision assumes that the other unstarted calls will wait until they are sure, then none is on the critical path and nearly all wait: 1.28 at 1.32. Assuming that they all start at once gave 1.99 at 1.55.
- **Expecting much from the timeline on a strict chain.** With the same predictor, floors of 0.4 and 0.3 gave 1.89 at 1.43 and 1.96 at 1.55. About forty settings of the timeline's constants all fell near one curve, some 0.03 above that.
- **One fixed price.** At 0.12 of a typical read, `rejoin` had used nearly all the calls that we allow it (1.28) while `chain` left many unspent (1.88 at 1.46; all twenty runbooks). So prices follow the waste that a namespace has run up, and hedges and long shots get dear first.

Making calls cheaper for a workflow that is already late moved p99 from 1.61 to 1.67, for 0.04 more calls at a somewhat higher base price.

Small budgets are served badly on a strict chain: `--budget 0.5` gives 1.83 at 1.40, which the plain floor about matches.

## Writes looked like slack

The timeline ended a write after the reads before it, but held that end fixed while it weighed delaying one of them. So wherever a check follows a fix, every earlier read seemed to have seconds to spare. Steps that wait for their turn now add to a tail behind each read (`b774cab`). At one fixed price, `incident` went from 2.22 / 1.97 at 1.25 to 2.27 / 2.07 at 1.33, which is about 0.02 better for equal calls. [prices.md](prices.md) has the method, and what replaced the prices above.
