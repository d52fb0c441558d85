# Throttling guesses

Guesses go bad when tools can least afford them, and a guess that has started cannot be taken back.

All figures are from the lab's leaders, planner and guard in virtual time, with three coordinators and seed 1. Variants
were made by changing one constant or condition, and were not committed. Gains are against `parallel`, which on `chain` is
the serial run.

## Confidence, a budget, or both

`outage` at 2% of peak, after only a minute of learning, on tools with room for anything. "Blind" starts every first guess.

| Throttle | Before the fall: p50 gain | Calls | First 30 s after it: calls | Next 30 s |
| --- | --- | --- | --- | --- |
| None (`unlimited`) | 1.71 | 2.87 | 5.85 | 6.05 |
| Blind, with the budget | 1.34 | 1.73 | 1.80 | 1.92 |
| Blind and claiming odds of 0.9, with the budget and the check on odds | 1.03 | 1.10 | 1.22 | 1.07 |
| The planner's confidence alone | 1.64 | 1.64 | 1.29 | 1.00 |
| All of them (kept) | 1.64 | 1.64 | 1.28 | 1.00 |

Confidence does the work, and with an honest predictor the budget costs nothing: on `chain`, 1 wasted call for each needed
one and 100 both gave 1.90 at 1.58 times the calls. The budget is for a predictor that is wrong about itself, and a user can
supply any. (`incident` later proved 1 too tight, and the default is 1.5: see [prices.md](prices.md).)

A budget alone cannot be both large enough for a good day and harmless on a bad one: the second row nearly doubles the load
for no gain. So the gate also compares how often guesses were needed with what their odds promised, and cuts to a trickle
below 60%. The third row shows its price. A predictor that overstates its odds loses its gain even on a good day.

The budget starts with what 500 needed calls would earn. It is charged when a guess starts, seconds before any refund, so a burst after a
quiet night would otherwise have nothing to spend. That size was reasoned, not measured.

## Who gets scarce room

A guess cannot wait for a better one to come along. So each bid is ranked among the last 64 by the wait that it saves for
each wasted call, and must rank the higher the less room is left. The reserve, and the band above it in which ranking
applies, are in square roots of the limit. `outage` before the fall, 5% of peak, limits declared, two windows of 30 s:

| Reserve | Band | p50 gain | Calls |
| --- | --- | --- | --- |
| 0.5 | None: first come, first served | 1.25, 1.26 | 1.19, 1.21 |
| 0.5 | 1 (kept) | 1.40 to 1.47, in windows of 10 s | 1.18 to 1.21 |
| 0.2 | 2 | 1.45, 1.49 | 1.19, 1.20 |
| 0.5 | 3 | 1.41, 1.45 | 1.17, 1.18 |
| 1.5 | 1 | 1.33, 1.37 | 1.14, 1.16 |

The same calls buy nearly twice the gain when they are chosen. The reserve matters less than I expected: confirmed calls
queued 2 ms or less on average in every row, because a tool with hundreds of slots frees one every few milliseconds.

A bid's worth was first its saving for each wasted call. But the planner works a saving out as if its other bids will win, and here most do not.
With the cube root of the saving, on tools that hold 1.3 times the load, `chain` went from 1.480 to 1.518, `incident` from 2.016 to 2.019 and
`rejoin` from 2.405 to 2.407 (4% of peak, one coordinator, seed 7, which was not used to choose it). Squaring the saving lost 0.03.

## Noticing a fall

The first guard took 15 to 20 s to cut guessed calls by two thirds. One run of real processes showed it (3% of peak,
limits declared, 1.12 times the calls in the first 30 s). A guess is settled at the gate only when its step is
confirmed, a runbook's own accuracy rests on a twentieth of the traffic, and when a fall comes by time of arrival, older
workflows go on guessing well and hide it.

`Upset` scores every real result of a namespace as it lands, against how often that guess is usually right, and adds up
the evidence that accuracy has halved (a CUSUM). A second sum takes only workflows' first results. Either stops all guesses.
It lets go by itself as the usual accuracies follow the fall, by when the planner's own odds are low.

`outage` at 10% of peak after 110 to 120 s of learning, one run each. "At once" flips the answers of running workflows too, by a
patch to the lab's tools that was not committed.

| The fall | Seed | Guessed calls stop after | Calls, arrivals of the first 30 s |
| --- | --- | --- | --- |
| By arrival, without `Upset` | 11 | Not counted | 1.13 |
| By arrival | 21 | 3.3 s | 1.011 |
| By arrival, no limits declared | 22 | 3.5 s | 1.012 |
| At once | 23 | 2.0 s | 1.005 |

Without declared limits the gain before the fall was 1.41, p99 during it equalled `parallel`'s, and no confirmed call got a 429.
Confirmed calls queued 19 s in all against `parallel`'s 6 s, over 15,000 workflows: not quite "no longer".

Workflows that arrived just before the fall lose guesses that would have been right. Sparing them when only the second sum
has fired was not tried. There was no false alarm in `incident` (2%, 260 s), `storm` or `learning`.

## A small limit on an idle cluster

A lone workflow's node held a third of the limit, and a refused guess waited for the workflow's next result. Now the refusal
moves idle places at once, and the guess asks again. `chain` at 0.01% of peak with one service and tools that hold six times the load:
the p50 gain went from 1.555 to 1.615, where tools that hold 100 times give 1.742.

## A storm: the aim of 1.2 is missed

At 10% of peak and seed 24, over one cycle of 120 s, p50 is 1.14 times shorter than `parallel`'s. p99 is 0.97 times, calls are 1.09 times,
and confirmed calls queue 7% less. Between bursts the gain is 1.47. But 42% of the workflows arrive in the burst, and wait mostly
for the work ahead of them, which no guess removes.

Variants were patches, not commits: 1.5% of peak, seed 11, one cycle, the planner of 1dc2903. A queue's order applies to both modes.

| Variant | p50 against `parallel` | p50 and p99 against serial with no queue | Confirmed calls' queueing against `parallel` |
| --- | --- | --- | --- |
| Oldest workflow first (kept) | 1.137 | 1.146, 0.884 | 0.93 |
| Guesses of odds 0.8 may use the reserve | 1.143 | 1.152, 0.889 | 0.93 |
| No guess below 0.7 while any tool has a queue | 1.129 | 1.138, 0.885 | 0.93 |
| No guess for a workflow that is itself queued | 1.137 | 1.146, 0.881 | 0.93 |
| The same, but other guesses of 0.8 queue at their workflow's age | 1.136 | 1.145, 0.914 | 1.06, the guesses' own included |
| The same from 0.6 | 1.007 | 1.015, 0.822 | 1.22 |
| Calls ahead of their turn go last | 1.130 | 1.105, 0.873 | 0.93 |
| Fewest steps left first, 2 s for a step | 1.165 | 1.208, 0.866 | 0.94 |
| The same, 5 s for a step | 1.179 | 1.288, 0.783 | 0.94 |
| Least work left first, 3 s for a tool-second | 1.198 | 1.291, 0.742 | 0.93 |
| The same, only below 21 tool-seconds | 1.182 | 1.220, 0.883 | 0.93 |

We expected nearly sure guesses to be free, and so worth queueing. They are not: what an old workflow gains, the ones behind it
lose, with the misses on top. Only serving short runbooks first moves the median, and it does so in `parallel` too.
The best ratio makes the worst waits 19% longer. The last row costs the tail nothing, but we picked its threshold for these
seven runbooks and gave it the tools' true times. Learning both might be worth 0.04; it would still miss, and was not built.

### The bound

The figure of 1.14 is for one cycle. A reported run has three bursts in two and a half cycles, so it is lower. To see what any guessing could do,
we put the oracle's calls through a plain model of the queues, with every guess right and no overhead: 5% of peak, 300 s, seeds 1 and 2.
The model was scratch code. Its `parallel` median, 18.4 to 19.2 s, is close to the lab's.

| Every guess is right, and | p50, times shorter than `parallel` in the same order | p99, s |
| --- | --- | --- |
| starts only in a free slot; oldest workflow first | 1.20, 1.21 | 38, 37 |
| queues like a confirmed call; oldest first | 1.32, 1.34 | 36, 35 |
| starts only in a free slot; least work left first | 1.36, 1.36 | 52, 51 |
| queues; least work left first | 1.39, 1.38 | 49, 49 |

So while guesses give way to confirmed calls, and those go in order, 1.2 takes a predictor that is never wrong. The other rows break one of these
rules. We tried what lies between in the lab, over a whole run: 2.5% of peak, one coordinator, seed 1.

| Variant | p50 against `parallel` | Calls against `parallel` |
| --- | --- | --- |
| As it is | 1.114 | 1.093 |
| A budget of 0.4, so that less waste is open when a burst begins | 1.103 | 1.041 |
| No hedges | 1.112 | 1.081 |
| Bids are ranked once a tool is 70% full | 1.113 | 1.076 |
| No guess below 0.85 while confirmed calls arrive 1.8 times as fast as usual | 1.112 | 1.092 |
| Guesses of 0.9 queue at their workflow's age (`fb31d48`, reverted) | 1.135 | 1.095 |
| The same from 0.8 | 1.121 | 1.104 |

We had thought that waste at a burst's start was the loss. It is not: less of it changes nothing. Queueing the surest guesses gains 2%, still misses,
and puts wrong guesses ahead of real work. Ordering the queue by predicted work in `speculative` mode alone would raise the ratio, but only by
denying `parallel` the same order.

A cancelled call is left to finish, and counts until it does. See [cancelling](cancelling.md).
