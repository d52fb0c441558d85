# Finding a limit that nobody declared

This is the first release's design, which [server windows](server-windows.md) have replaced.

A tool that answers 429 says when it is full. One that queues says nothing: its calls just take longer, and they already
vary by a factor of two. It may also be slower for reasons of its own.

"Lab" figures are from the lab's leaders, planner and guard in virtual time: three coordinators, 5% of peak, seed 1. "Seeds"
are runs of the scenarios in `FoundLimitTest`.

## Seeing a queue

Calls are measured in cohorts of eight, in the order sent, by the mean of the faster half. A cumulative sum tells a rise from
chance. If calls take a share *d* longer with *n* open, the tool is working on *n* / (1 + *d*) of them.

Two common designs were only reasoned about. The least latency ever seen is no baseline when healthy calls take from 0.3 to
10 s. A moving average becomes the overload, given time.

The first version reported each cohort as soon as it was known. At a cold start the quick ones come first, so the baseline
was too low, and a healthy tool lost 48% of its guesses in one test and 76% in another. Cohorts now report in order, a young
baseline gets more slack, and its first alarm must be repeated. One seed in 40 still lost 7% for 20 s.

## Full, or just slower?

At one load, these are the same. Only in a queue does latency follow the number of open calls. So the baseline rises only
when load has changed and latency has not, and if load will not change by itself, guesses are let in to change it.

| Test of "follows" | Ten minutes of steady overload | A tool that becomes 1.3 to 5 times slower |
| --- | --- | --- |
| Compare each slow spell with the second one (995c868, and a trial added) | Taken for normal, on the first seed | One of four never got its guesses back |
| Fit a slope (24a8d65, and its first spells left out) | Taken for normal in 2 seeds of 20 | 95% of guesses back after a minute, in 79 runs of 80 |
| Allow for noise in the load | 1 seed of 40 | 159 of 160 |
| Assume some noise in latency too | The same seed | 159 of 160 |
| And clear a tool only in a trial (kept) | None of 40 | 159 of 160 |

The second row's fault is a textbook one: when the load varies only by errors of measurement, enough points make any line
look flat, and surely so. I blamed the last seed on too few points, wrongly. Its overload began in one instant, when each node's
count of the others' calls was stale, so its first points had a long delay at a low load.

## Should confirmed calls be held back?

Never for latency: a wrong guess there would slow real work. For 429s it was measured, on `storm` with no limits declared,
over one burst and the 75 s after it.

| Confirmed calls | Their 429s, `speculative` | `parallel` | p50, times shorter than `parallel` |
| --- | --- | --- | --- |
| Retry with back-off alone | 127,250 | 146,566 | 0.95 |
| Queue at the gate, aiming at one 429 in 26 attempts | 2,091 | 2,219 | 1.07 |
| Queue at the gate, aiming at one in 3 (kept) | 14,596 | 15,693 | 1.06 |

The second has fewer 429s, but it would squeeze a tool that refuses one call in twenty, whatever its load, down to one slot.
The third queued 7% less, too. Its threshold for starting was raised after this run, when a test showed it choking a tool
that refuses one call in four.

I expected the reserve to keep confirmed calls from 429s that guesses cause. It does not: a declared limit turns a chance
burst into a few milliseconds in the queue, and a found one turned it into 429s, 24 or more in two minutes in half of 20
seeds. So confirmed calls now wait for as many places as guesses hold. No seed of 40 then reached 24.

## The price

Finding a limit means passing it, and so does learning that it has grown. With no limits declared, confirmed calls therefore
do queue longer than in `parallel`, and meet more 429s. Over the whole of `outage` in the lab (995c868), they queued 5 ms
each against 1, and met 51 429s against 14.

The ceiling first rose with the square of time. In a run of real processes on an overloaded machine, confirmed calls then
queued for up to 6 s (p99) in one half minute, most likely because a queue at a 4 s tool takes longer to show than the ceiling
took to rise by half. It now rises by 5% in each call's time. In the lab, up to 30 s after the outage, they then queued 3 ms
against 2, and met 29 429s against 36.

## A slow spell is no limit

With no limits declared, only 38% to 63% of the gain was back a minute after `outage` ended. We blamed the predictor, until we printed
each tool's found limit every 10 s. The outage slows the tools by a tenth, which looks just like a short queue. So `logs` was "full" at
79% of its real capacity, and each such finding doubled the wait before the next try. Clearing a tool takes a trial with guesses, and
during the outage there were none to try.

Now a spell that goes on after the guesses have stopped gives the earlier limit back (`f707e84`). Lab, three coordinators, 10% of
peak, seed 1, a warm-up of 100 s:

| | Gain in the first 40 s | 60 to 90 s after the outage | Confirmed calls' queueing; 429s |
| --- | --- | --- | --- |
| Before | 1.44 | 1.15 | 814 s; 34 |
| After | 1.43 | 1.41 | 794 s; 13 |

On seed 2, with the whole warm-up and every change below, it is 1.53 before and 1.42 after: 93% of the ratio, and 79% of the ratio less one.

What is left is not in the guard. A cold predictor on the same tools has 1.52 after 60 to 90 s and 1.59 after three minutes, which is 89%
(one coordinator, limits declared). It needs that long to meet the services. And to cut the wait by 8 s, the tools must do 8 s of work early,
from a spare fifth that wrong guesses share. With three times the capacity, the gain returns sooner.

That catching up is also where confirmed calls now queue. Workflows end faster than they arrive for half a minute, and their writes fill
`ticket` and `scale`, which no guess had ever shown to be full. Before the fall, queueing went from 438 s to 3 s, because a vain
try is now repeated after 100 calls' time, not 40 s. A slower return would spare the writes, and miss the other goal by more. We did not build it.

## What else the trace showed

`storm` with no limits declared, at 2.5% of peak and seed 3, and the scenarios of `FoundLimitTest` over 20 seeds.

| Fault | Fix | Before | After |
| --- | --- | --- | --- |
| Slots that rest after a 429 were counted as open, which put the limit a third too high | Leave them out (`d78a3c6`) | 15,631 429s, against 11,712 in `parallel` | 10,966, against 11,588 |
| A trial let guesses into a real queue, and `logs` was sent 138% of its capacity | No trial for two minutes if the delay fits the known limit | 9% of guesses let in | Under 1% |
| Chance made a cold start look like a flood of 429s | Ask for two standard deviations more | 1 seed in 20 choked | That seed passes |
| A chance burst of confirmed calls got one 429 after another | Let a tenth of the limit wait for 10 s | 265 429s | 100 |

The last first held calls at any tool that refuses at random, in 6 seeds of 20 (`f707e84`). It now applies only while 429s are rare.
Never letting a 429 raise the limit was tried for the first row. The limit was right, but the 429s stayed at 14,930.

## On real processes

`forkline bench` at `c2e2663`, seed 911, a tenth of peak, one run each, on 10 cores of a busy machine. Both `outage` columns are against one
`parallel` run with no limits declared, which had 5 cores and had caught up before the measurement began.

| `outage` | Not declared | Declared |
| --- | --- | --- |
| Gain at p50, in the two half minutes before the fall | 1.54, 1.45 | 1.61, 1.53 |
| During it, in the worst half minute: p99; calls | 1.00; 1.01 | 1.00; 1.01 |
| 60 to 90 s after it; 90 to 120 s | 1.45; 1.53 | 1.52; 1.60 |
| The first of those, less one, as a share of the first half minute's; of both | 84%; 91% | 85%; 92% |
| Confirmed calls' queueing at the tool; their 429s | 1.1 ms; 29, where `parallel` had 0.4 ms and 9 | None |

The second half minute is already touched by the fall, so the lower share is the fair one. The last one is flattered by the end of the arrivals.

A first run without declared limits had only 5 cores. It was still working off its start-up backlog when the measurement began: 0.84 and 0.92 before
the fall, with p99 up to 1.09 times `parallel`'s, and 2,905 429s, nearly all in that minute. So on a cluster that is short of CPU, guessing can cost time.

`storm` on the same seed and 10 cores: p50 17.43 s against 19.35 s, which is 1.11; p99 0.96 times; calls 1.09 times. No run had a mismatch.

## Small tools, which no benchmark had

Every run above had tools with thousands of slots. Prometheus has 20. So we ran nine new workloads in the lab at 0.2% of peak, where `logs` holds
50 to 95 calls. One never ended, because the lab's reads had no time-out. With one, **guessing made workflows fail that `parallel` finished**.
The queue at `logs` passed 30 s, and the retries kept it there until `retry_for` was over. Printing the guard's state every 4 s showed five faults.

| Fault | Fix, in `bc10d27` and `ec7551c` |
| --- | --- |
| Calls that all time out take equally long at any load. The tool was cleared as "just slower", 30 s became normal, and guesses poured in. | No trial and no clearing past a third of the time-out |
| A nearly full tool needs a minute to work off the guesses' queue. That looked like a slow spell of its own, so the right limit was thrown away. | Only a mild spell gives the old limit back |
| A trial began after 10 s, with the guesses still open, and held the tool at three times its capacity for 70 s. | It waits for the guesses to go, and for as long as the delay fits a known limit |
| At ten calls a second, the first 16 samples already held the queue, and an alarm needed eight more. | Judge from 8, and let a very slow sample count for more |
| Retries alone kept the queue past the time-out. | `RetryBudget` |

We first blamed the trial alone. Delaying it, and ending it when latency rose, changed nothing: 0.53 to 0.80 on `incident`, with one failure in four.
Judging from 4 samples did no better than 8 on a warm tool, and `FoundLimitTest` then missed 10 times in 20 seeds, against 6 with 8 samples and 3 before.
The new misses are a slower tool that takes over a minute to get its guesses back, which is the safe side. Those variants were switches, and not commits.

The table gives p50, times shorter than a serial run that never queues. Seeds 11 to 14 were not used for tuning, and no limit is declared. The first row is
`forkline lab incident --share 0.002 --coordinators 3 --set capacity.factor=1.2 --set capacity.declared=false --set warmup=300 --set measure=240`.

| Workload; capacity | `parallel` | Before | After |
| --- | --- | --- | --- |
| `incident`; 1.2 | 1.14, 1.29, 1.26, 1.29 | Failed, 0.54, failed, failed | **0.91, 1.20**, 1.34, 1.43 |
| The same, from 90 to 210 s after a cold start | 1.25, 1.24, 1.20, 1.30 | Failed, 0.71, 0.79, 0.81 | **1.14, 1.17, 1.16, 1.27** |
| `chain`; 1.1 | 0.62, 0.84, 0.83, 0.93 | 0.60, 0.81, 0.61, 0.72 | 0.61, 0.82, 0.83, 0.97 |
| `storm`; 2 | 0.74, 0.68, 0.71, 0.64 | 0.70, failed, failed, 0.61 | 0.75, **failed**, 0.74, 0.67 |
| The same, with a burst in the cluster's first second | 0.68, 0.71, 0.69, 0.79 | All failed | **0.44, 0.12, 0.13, 0.15** |

Roomy tools gave the same figures to the last digit. `outage` at 3% of peak lost up to 2% at p50. At 0.06% of peak, with seeds 21 to 24, p50 beat `parallel`'s in all 24 runs:
`incident` (capacity 1.3), `storm` and `chain` (1.5) with limits declared, and `incident` (2), `rejoin` (1.3) and `chain` (1.6) without.

On real processes the gain is less sure. `23de4c1` and `8142260` ran alternately, with seeds 5111, 5112, 5121, 5122, 5131 and 5132:
`forkline bench incident --share 0.002 --capacity 1.2 --declare-limits false --warmup 80 --measure 90 --patience 80 --workers 3`.

| | p50 wait, s | Workflows that outlasted 80 s, going by the count of mismatches |
| --- | --- | --- |
| `parallel`, after | 15.1, 14.8, 13.0, 14.8, 14.2, 13.7 | None |
| Before | Over 80, over 80, 33.3, 27.8, 31.8, 27.0 | 353, 301, 54, 0, 7, 0 |
| After | **23.2, 24.6**, 13.2, 14.3, 14.5, **21.5** | None |

We take the three slow runs for the cold start's queue, which such a tool works off slowly. We did not trace them.

**A burst at a small tool whose limit has never been met is still worse than not guessing.** Its first guesses open 570 calls on 95 slots in 16 s, before any
slow answer is back. Two cures were only reasoned about. A window on guesses that grows with the answers would take the gain from every burst at a roomy tool.
Queueing confirmed calls near the time-out would make a hung tool's steps fail far later than `retry_for`, and so delay a page that carries on after the error.
