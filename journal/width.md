# One guess or several

Figures are from `forkline lab` at `5c463b7`, with the options in [docs/data/lab.md](../docs/data/lab.md), and read p50 / p99 times shorter than serial, at times the calls. Both sides remain in the lab (`--width`).

| Guesses for each output | `chain` | `rejoin` | `incident` |
| --- | --- | --- | --- |
| One | 1.99 / 1.88 at 1.57 | 2.52 / 2.57 at 1.28 | 2.06 / 1.66 at 1.22 |
| **Up to four, each by its price** | 1.99 / 1.91 at 1.57 | 2.51 / 2.60 at 1.28 | 2.19 / 1.84 at 1.28 |
| One, without hedges | 1.99 / 1.80 at 1.55 | 2.42 / 2.39 at 1.14 | 1.96 / 1.59 at 1.12 |
| Up to four, without hedges | 1.99 / 1.84 at 1.56 | 2.44 / 2.47 at 1.17 | 2.12 / 1.77 at 1.20 |

We expected second guesses to pay in `rejoin`, where a miss costs one step. They barely do: at odds of 0.12, a hedge is as good a use of a call.

They pay in `incident`, because of conditions. The other side of a threshold often has odds of 0.2 to 0.35, and a log search behind it. With one guess, a step that is usually skipped never starts early.

So width is no setting. Every fork competes at the same price, and unlikely ones lose by themselves. Paths with odds below 0.05 are dropped, and below 0.14 are not guessed on. Lowering these to 0.03 and 0.05 gained 0.01 on `incident`, and makes every plan larger.
