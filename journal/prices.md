# What a wasted call costs

`chain` sat at 2.0 and 1.57 to 1.59 times the calls, with no margin on either side. We looked for what was being lost. Figures are from `forkline lab` with the guard, and read p50 / p99 times shorter than serial, at times the calls. Trials used seed 2, a predictor warmed up for 170 s, and 4,000 to 7,000 workflows. Their settings were temporary switches, and are not commits.

## Two budgets that disagreed

The planner aimed at a level of waste for the namespace, and the guard allowed each tool 1 wasted call for each needed one. But waste belongs at the slowest tool, where an early start saves most. On `incident` the guard refused 22,792 bids for `logs` and none for any other tool, good bids and bad alike. The sign was that lowering the price made things worse.

| | `chain` | `incident` |
| --- | --- | --- |
| The guard's budget at 1 | 1.98 / 1.84 at 1.56 | 2.11 / 1.91 at 1.24 |
| Lifted | 2.02 / 1.88 at 1.57 | 2.22 / 1.97 at 1.25 (at a fixed price, over a shorter run) |

`chain`'s loss is overstated there, since those runs start with nothing saved up: a full run gave 2.03. Now there is one budget, 1.5 for any tool, and the planner raises a tool's price before the guard must refuse (`a4a23c5`).

## A price that swung

The price was a steep function of the waste over the last 3,000 steps. At a tenth of peak that is under 2 s, while a price takes about 5 s to show in the waste. We made the function steeper, to hold the calls more exactly, and `chain`'s p99 fell from 1.9 to 1.57. We took that for a swinging price, without tracing it, and the cure agrees.

Now waste beyond the aim runs up a debt, and the price grows with the debt for each live workflow. That has no window to suit to a rate or a time scale, and it settles on the aim whatever the runbooks.

| Calls that make a debt of 1, for each live workflow | Calls in the 20 s from 20, 40 and 60 s after a cold start | Once warm, on other runbooks |
| --- | --- | --- |
| 7 | 1.69, 1.61, 1.56 | 1.88 / 1.83 at 1.56 |
| **4** | 1.68, 1.58, 1.55 | 1.88 / 1.83 at 1.56 |
| 2.5 | 1.66, 1.55, 1.55 | 1.88 / 1.82 at 1.56 |

Small budgets gained most. `chain` was 1.44 at 1.23 and 1.83 at 1.40 (`5c463b7`, seed 1), and is 1.64 at 1.20 and 1.92 at 1.39 (seed 100). The first half minute after a cold start still overspends.

## The shape of the price

Each row changes one thing, at a fixed price. The figures are the change in the middle waits' ratio once the calls are made equal, along a slope of 0.45 for `chain` and 0.6 for `incident`.

| Change | `chain` | `incident` | Kept |
| --- | --- | --- | --- |
| Slow calls cost more (time to the power 0.4) | +0.004 | -0.001 | As a cube root |
| Slow calls cost less | -0.011 | | |
| Likely forks cost more, or less | -0.012, +0.001 | -0.004, -0.003 | |
| Second guesses cost twice, or half | +0.001, -0.008 | -0.002, -0.001 | |
| Hedges on a guessed path cost more | +0.005 | +0.001 | Yes |
| No discount for late workflows | +0.011, and a worse p99 | +0.004 | Half of it |
| No surcharge for quick workflows | +0.002 | +0.010 | Yes |
| Waiting counts for 1.6, or 0.6 | -0.025, +0.001 | not run, -0.002 | 0.8 |

So the curve is flat, as [start-timing.md](start-timing.md) found: all of this together is worth about 0.02. Finer delays added nothing.

`rejoin` needs few guesses and can use many hedges, and `incident` the reverse. Counting a refuted call as half a hedge took `incident` from 2.25 at 1.30 to 2.27 at 1.32, and left `rejoin` near 1.28. A lower base price did worse: 2.23 at 1.32 with no limit on long shots.

## Other runbooks

As a check against tuning for the built-in workloads, we generated eight runbooks each of other shapes and names, and ran them at 2% to 3% of peak. The calls held. The wait follows each one's ceiling, so a chain with a lower ceiling stays below 2.

| Runbooks | Result | Ceiling |
| --- | --- | --- |
| Chains | 1.88 / 1.83 at 1.56 | 2.42 |
| The same in a tenth of the time, with a third of the warm-up's runs | 1.84 / 1.71 at 1.57 | 2.46 |
| Chains of 200 values, at odds of 0.85 | 2.14 / 1.85 at 1.55 | 2.80 |
| Long chains with many log searches, at odds of 0.75 | 2.02 / 1.68 at 1.58 | 3.32 |
| Paths that rejoin, in three mixes of tools | 2.30 to 2.45, at 1.26 to 1.28 | 2.46 to 2.60 |
| Trees | 2.44 / 2.33 at 1.26 | 2.65 |
