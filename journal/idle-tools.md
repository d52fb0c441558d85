# Cheaper waste at idle tools

**Problem.** The price of a wasted call asked for a percent of speed for each percent of the tools' time, however little that time was. At one alert in 6.5 s, `triage` gained 1.21 where right guesses would gain 1.61, to spare its server about two open calls.

## Options

The gains are from `forkline lab NAME --coordinators 3 --seed 11 --set rate=0.155 --set warmup=2000 --set measure=9000`, one run each: times shorter than `parallel` at p50 / p99, with the tool time.
The harm is from [120 small servers](proving-room-sooner.md#method) that lose calls when they are full. Commit b5476e38 has the rows, behind the properties `x.busy`, `x.k` and `x.least`.

| The price is multiplied by | `triage` | `remedy` | `incident` | Small servers: median wait against `parallel`'s; runs over 1.05 |
| --- | --- | --- | --- | --- |
| 1, as before | 1.21 / 1.11, 1.23 | 1.09 / 1.04, 1.12 | 1.29 / 1.25, 1.30 | 0.858; 0 |
| The server's open calls over 32, from 0.25 to 1 | 1.37 / 1.21, 2.01 | 1.14 / 1.08, 1.40 | 1.43 / 1.40, 2.15 | 0.868; 2 |
| Over 64 | 1.37 / 1.22, 2.01 | 1.12 / 1.06, 1.27 | 1.44 / 1.43, 2.26 | |
| Over 32, from 0.15 | 1.37 / 1.21, 2.09 | | | |
| Over 32, or two thirds of the most that it has answered | 1.33 / 1.16, 1.69 | 1.15 / 1.07, 1.43 | 1.39 / 1.39, 1.84 | 0.863; 0 |
| **Over 32, or the most that it has answered** | 1.35 / 1.21, 1.92 | 1.15 / 1.07, 1.50 | 1.41 / 1.41, 2.08 | 0.865; 0 |

A server of 13 places that is steadily half full has as few open calls as a large one at night. Only the load that it has answered tells them apart, so we gave up 0.02 on `triage` for that.

The first prototype counted a namespace's live workflows on one node. That takes fifty quiet namespaces, or fifty coordinators, for an idle server. The gate counts all of them. The node's count now only spares a busy namespace the gate's lock.

## What holds it back now

A lower floor and a higher bound bought nothing, so the price is no longer the limit. Of the guesses that `triage` asked for, 10% met a full window, mostly its path's own, and 3% a waiting write. For `incident` it was 36% and 5%. A quiet server has never been seen to take more.

## A draft model

`agent-drafted` has a draft of 0.5 s that is right seven times in ten, and otherwise makes another of the model's choices. Hints needed no change for it, inside a `repeat` either. The same seed, against `parallel`:

| | p50 / p99 | Tool time |
| --- | --- | --- |
| Three a second, no draft | 1.63 / 1.37 | 1.60 |
| With the draft | 1.93 / 1.67 | 1.75 |
| And the drafts' own time not counted as waste | 1.97 / 1.71 | 1.86 |
| With the draft and a budget of 4 | 2.30 / 2.02 | 2.98 |
| One in 6.5 s, with the draft | 2.01 / 1.78 | 1.79 |
| And the discount | 2.22 / 1.77 | 2.65 |

The third row buys its gain at the same rate as a larger budget, so it is not in. We had expected to need Bayes' rule for a draft that is wrong and not silent. Worked by hand for these odds, it gives 0.81 and 0.62 where the plain mixture gives 0.80 and 0.63.

The example `model` lost its `never_guess`. Most of a draft's gain is the next round's call, which starts on a guessed choice and a real result.
