# The waits that are still missed

All figures are from `forkline lab --coordinators 3`, one run each, as times shorter than `parallel` at p50 / p99, with the calls. The switches are in `6af9bacc`. [Benchmarks](../docs/benchmarks.md) has real processes.

## `triage`: 1.3 / 1.2 at 1.2 times the calls

| Seed 1 | Result |
| --- | --- |
| As it is | 1.235 / 1.19, 1.17 |
| A fixed price of 0.2; 0.12; 0.07 | 1.18 / 1.12, 1.08; 1.23 / 1.20, 1.15; 1.29 / 1.22, 1.30 |
| No hedges, at 0.07 | 1.24 / 1.14, 1.16 |
| A call costs a whole typical read, at 0.08 | 1.24 / 1.21, 1.17 |
| The price ignores misses that the predictor foresaw | 1.24 / 1.19, 1.17 |
| That, and 30% more waste for each gain | 1.27 / 1.21, 1.24 |
| 32 times the room for latest replies, at 0.12 | 1.22 / 1.19, 1.15 |
| A latest reply is trusted by whether it repeated the one before | 1.235 / 1.18, 1.16 |
| Guesses on forks of half the odds | 1.23 / 1.18, 1.16 |

All lie on one line, which reaches 1.3 at about 1.32 times the calls. What is left is values that no earlier workflow has seen. It takes new knowledge, as a [hint](hints.md) gives, and no better plan. Nothing was kept.

### A second look, at what is known and what is refused

We printed, for each facet, the odds that were claimed and how often they came true. The poor ones were too sure: the node of the worst pod claimed 0.33 and had 0.15.
And six runbooks each learn a service's owner by themselves. We also counted the guard's refusals, which are half of all asks in the first two minutes. The first three switches are in `f5dbe22d`.

| Mean of seeds 1 to 3 | Result |
| --- | --- |
| As it is | 1.240 / 1.147, 1.164 |
| Odds are calibrated for each facet | 1.239 / 1.154, 1.162 |
| Also by the latest reply's age, and whether it agrees | 1.239 / 1.153, 1.160 |
| All runbooks that make a call share its tables | 1.240 / 1.145, 1.164 |
| The last two together | 1.239 / 1.144, 1.161 |
| A path has no window until it has shown a bend, which is unsafe | 1.243 / 1.159, 1.165 |
| That, and no write waits for guesses | 1.242 / 1.156, 1.166 |

None is worth its code. What is left to guess is the culprit, which is right one time in three, the worst pod, one in eight, and a trace's id, never.

## `remedy-advised`: 1.4 at 1.2

It has 1.34 at 1.09. A fixed price of 0.1 gives 1.40 at 1.27, most of it from hedges of log searches. 30% more waste gives 1.345 at 1.14. Scouts raised its mean from 1.19 to 1.22, but help the long runbooks, and not the median.

With every guess right it would have 1.51, and `parallel` with the advice has 1.28. So the goal asks for half of what is to be had, from pods' names that are new.

A price that moves four times as slowly raised `remedy` from 1.09-1.10 to 1.11-1.12 on three seeds, and its calls from 1.12 to 1.15. That is the same line again, probably because the first credit lasts longer, so it was not kept.

## `storm-fresh`: 1.4 / 1.35

| 0.5% of peak, seed 1 | Result |
| --- | --- |
| As it is; seeds 2 and 3 | 1.39 / 1.22; 1.34 / 1.24 and 1.32 / 1.32, all at 0.88 |
| One coordinator | 1.38 / 1.26 |
| The price at its floor | 1.38 / 1.25 |
| `share_for: 0s`, which joins any open call | 1.40 / 1.25, 0.83 |
| `parallel` with `fresh` | 1.13 / 1.15, 0.72 |

Even the loosest joining misses it, so neither milestones nor keepers are the limit. The model that set the goal put two thirds of its p99 in the queue at the write tools, which no read shortens.
We checked that: with every read taking 1 ms, on one coordinator, p99 is still 27.9 s, where ours is 34.7 s and `parallel`'s 43.4 s. The goal leaves 4 s for reads, which is one log search.

## Do real processes lose anything?

We thought that they lost at p99, where `triage` had 1.10 and 1.12 against the lab's 1.19. But that was the lab's luckiest seed: seeds 2, 3 and 38103 give 1.15, 1.11 and 1.14.
So we ran the same arrivals in both, with seeds 1 to 3, 100 s discarded and 100 s measured. The 18 real runs shared one cold cluster, on 10 cores that were 80% busy.

| Mean gain at p50 | `triage` | Advised | Prepared | `remedy` | Advised | Prepared |
| --- | --- | --- | --- | --- | --- | --- |
| Lab | 1.19 | 1.41 | 8.5 | 1.09 | 1.35 | 2.45 |
| Real processes | 1.15 | 1.41 | 8.2 | 1.10 | 1.35 | 2.43 |

The prepared wait is 1.3 s, so the engine's 70 ms show there. We did not trace the loss on plain `triage`, whose runs were the first to start on that cluster.

## Real processes that started slowly

In one real run, beside seven other workloads that were starting, `chain` made almost no guess for 280 s and then took off within a minute. The lab gave 1.67 on that seed.
Two causes of such a start have since been mended: [a false limit](bugs/slow-start-taken-for-a-limit.md), and [a predictor that many namespaces had filled](bugs/predictor-too-small-for-many-namespaces.md). We cannot tell which it was.

A third is left. While a server's load is at its record, a write that could go in doubt waits, and stops all nodes' guesses there. Under a rising load, on 24 real coordinators, that refused 30% to 70% of the asks for a guess.
Most are asked again, and in the lab such a ramp has its full gain after 45 s. The rule keeps guesses from putting writes in doubt, so it stays.
