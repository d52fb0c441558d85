# One calibration and one price

The first release had five detectors of bad guesses and four accounts of waste, and two of its aims were the goals divided by the budget. It priced calls, though wasted calls are the slow ones: `incident` made 1.29 times the calls and 1.53 times the tool time. And where answers kept changing, it spent more than it bought. The design in [prices.md](prices.md) and parts of [throttle.md](throttle.md) is replaced by `e302f21` and `ff236e4`.

Figures are from `forkline lab`. They are times shorter than serial, at times the tool time. "The release" is `4978de2`, which adds the new workloads to the released planner. Trials used seed 2, 1% of peak, 120 s of warm-up and 200 s measured, unless they say otherwise. Their variants were temporary switches, and are not commits. In trials, p50 and p99 are means over nearby ranks, which are steadier.

## The calibration

The release scored a guess when it learned the answer, against what it would have guessed by then. An answer that changes while its call is open looked well guessed. Now the guess that was really made is scored when its result lands. Among the guesses that `incident` started, odds of 0.16, 0.35, 0.55, 0.76 and 0.94 came true 0.14, 0.40, 0.59, 0.79 and 0.95 of the time.

| Tried | Result | Kept |
| --- | --- | --- |
| The predictor's own detector as well | No change on calm days. Recovery from `outage` was slower: a mean of 1.25 against 1.37, 90 s after it. | No |
| Scaling odds up as well as down | Within 0.3% | No |
| A fall only resets the scores | 1.28 times the calls in the first 30 s of `outage`, where the release had 1.05 | No |
| A fall also raises the price, and workflows from before it no longer count | 1.04 to 1.07 | Yes |

We had expected to need the release's second sum, over workflows' first results. Ignoring older workflows after a fall does most of that job.

## The price

| Design | What happened |
| --- | --- |
| A fixed price for each second of tool time | On calm days it is as good as any. It cannot tell traffic where guessing does not pay. |
| A price capped at 1, where a call saves what it wastes | `chain` at odds of 0.5 still took 1.105 times the tool time for a gain of 1.065. The planner's savings suppose that its other bids win, and so are too high. |
| **Feedback on the measured gain over `parallel`** | The same traffic takes 1.02. It needs no aim that depends on the workload. |
| Feedback in steps of needed calls | Too slow where waste is small: 1.035 for a gain of 1.009. Steps in proportion to the usual waste gave 1.018. |
| Feedback alone (`e302f21`) | The price stayed high after `outage`. At 5% of peak, p50 was 1.05 and 1.31 from 30 and 60 s after it, where the release had 1.28 and 1.49. |
| **Feedback, times a surcharge for poor accuracy** | 1.19 and 1.45. This is still slower than the release. |
| Allowing only the share of the wait that was saved, unless guesses are very good | `incident` with a drift of 5 s met the stricter reading too, but `chain` with little data lost 7%, and recovery was as slow as with feedback alone. |

"Buys as much" is read as speed: 1.3 times the tool time must make workflows 1.3 times as fast. By the stricter reading, 30% off the wait, not even calm `chain` or `incident` pays its way.

| Answers that change; mean gain over `parallel` at tool time | The release | Now |
| --- | --- | --- |
| `rejoin`, drifting every 5 s | 1.16 at 1.30 | 1.00 at 1.02 |
| `rejoin`, drifting every 10 s | 1.52 at 1.68 | 1.01 at 1.03 |
| `incident`, drifting every 5 s | 1.36 at 1.58 | 1.27 at 1.27 |
| `chain` at odds of 0.5 | 1.12 at 1.40 | 1.01 at 1.02 |

The second row shows what the rule costs: a real gain is given up because it is dearer than the rule allows.

The floor of the price, the ceiling of two thirds and the fair accuracy of 0.7 were chosen on these workloads, to keep the release's waits.

## A tenth less tool time on `incident` is missed

We expected pricing by time to save a tenth for nothing. It does not: the release was already near the best trade. On seed 5 at 1.5% of peak, the release has a p50 of 2.189 at 1.554.

| Fixed price | p50 | Tool time |
| --- | --- | --- |
| 0.09 | 2.152 | 1.470 |
| 0.105 | 2.106 | 1.365 |
| 0.12 | 2.071 | 1.296 |

So a tenth less tool time costs 3.1% of p50, where 2% was allowed. About thirty variants all fell within 0.5% of that line: lower floors on the odds, learning from every refuted call, futures that suppose the fork to be real, 128 samples, finer delays, other prices for hedges, second guesses and late workflows, and no price for a call as such. We kept the wait, and took the saving that came with it. The factor on the value of waiting, the long shots' own price and the age limit on hedges changed nothing, and went.

## The check on a new seed

Seed 41, 5% of peak, 180 s of warm-up, one run each. "Now" is `ff236e4`, which also has the new limits on servers. p50 / p99 at tool time:

| | The release | Now |
| --- | --- | --- |
| `chain` | 2.026 / 1.925 at 1.708 | 2.004 / 1.954 at 1.669 |
| `rejoin` | 2.528 / 2.656 at 1.402 | 2.499 / 2.641 at 1.316 |
| `incident` | 2.207 / 1.975 at 1.527 | 2.199 / 1.982 at 1.461 |
| `outage` | 1.238 / 1.041 at 1.125 | 1.208 / 1.042 at 1.119 |

With three coordinators and less data (seed 7002, 1.5% of peak), `incident` lost more: 2.149 at 1.431, against 2.203 at 1.556. `steady` had 0.34% hedges, `churn` 1.007 times the tool time, and p99 on `stalls` was 39% shorter for 2% more calls.

In two profiles of the lab for each side, the planner had 54% and 50% of the samples in the release, and 50% and 53% now.

## Real processes did not confirm it

`forkline bench NAME --modes speculative --share 0.015 --time-scale 0.25 --warmup 160 --measure 130 --workers 3` ran alternately on seeds 7001 to 7003, with 8 cores for each cluster. Every workflow was right. The cores were about two thirds busy and a step took 2.5 to 3 ms of CPU, so these are no figures for a calm cluster.

| | The release | `ff236e4` |
| --- | --- | --- |
| `incident`, p50 in s | 2.15, 2.15, 2.13 | 2.28, 2.51, 2.64 |
| `incident`, calls for each workflow | 15.5, 14.8, 15.5 | 12.4, 11.4, 11.0 |
| `chain`, p50 in s | 3.17, 3.26, 3.43 | 3.40, 3.66, 3.73 |
| `stalls`, p99 in s | 8.24, 8.14, 7.82 | 5.40, 7.82, 7.86 |

Far fewer guesses were sent than in the lab, on the same seed. `ff236e4` also has the new limits on servers, and on a cluster that was short of CPU, `/statistics` showed those holding guesses back at all four read tools, though the tools had room. That is the likely cause, but the planner was not run by itself on real processes to prove it.

## Budgets

A budget is still the hard bound on wasted calls at each tool. The planner no longer aims at a share of it, so a small one is used more fully. `chain` with `--budget 0.5` went from 1.55 at 1.21 times the calls to 1.75 at 1.39. The last of a budget goes to the best bids; that was reasoned, and not measured by itself. The gate's own check on odds went, since the calibration stops a predictor that is sure and wrong within fifteen runs.
