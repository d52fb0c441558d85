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

## What it does not reach

| 5% of peak | Aim | Measured |
| --- | --- | --- |
| `outage`, calls of the first 30 s of bad odds | 1.10 | 1.13 declared, 1.10 undeclared; 1.01 after that |
| `outage`, gain from 60 to 90 s after its end | 90% of what it was | 1.28, after 1.48 |
| `storm`, p50 gain | 1.2 | 1.11, with p99 at 0.96 times `parallel`'s and 1.08 times the calls |

The first two are mostly the predictor's. With room for 30 times the load, the first 30 s cost 1.23 times the calls, and the
gain from 60 to 90 s after was 1.70, after 1.90. The fall comes by time of arrival, so older workflows go on guessing well
while the first new ones are wrong.

One run of real processes agreed (3% of peak, limits declared, on a busy machine): a gain of 1.36 and 1.38 before the fall,
then 1.12 and 1.01 times the calls, with p99 no worse than `parallel`'s. Guessed calls took 15 to 20 s from the first bad
arrival to fall by two thirds, where the aim is 5 s.

In `storm`, the gain is 1.41 to 1.47 between bursts, as on tools without limits. But a burst of five times the load on tools
that hold twice leaves a queue for about a minute in every two, most workflows arrive in that minute, and their gain is
1.03 to 1.08. Dropping the reserve and the band made it worse, 1.10 against 1.13. Letting the oldest workflows' guesses pass
younger ones' confirmed calls might gain more, and was not tried: it breaks the rule that guesses never delay real work.

A cancelled call is left to finish, and counts until it does. See [cancelling](cancelling.md).
