# A tool that has fewer slots than it declares

## The problem

A tool with `max_concurrency` lost a fifth of its slots in an outage, and answered 429 past the rest. It gave `467f7b0b` thousands of refusals, `c462a9c` 240 and `parallel` 90.

`brownout` is that outage. Its spare capacity was chosen so that `parallel` meets about as many refusals as in that report. With `outage`'s 1.3 times the serial load, confirmed calls alone got 8,951.
With 1.5 they got 113, and guessing made that 1,485.

## The cause

`c462a9c` stopped a tool's guesses after any 429. `486c5b41` replaced that with a brim, the load at which calls fail, for each server and each of its paths. But a path below its declared limit
skipped its own window, brim included. That left the server's brim, and the successes of the server's other paths kept one from being found. A trace showed a brim of 534 for the path
within a second of the first refusal, and none for the server in the whole outage. The tool had 546 slots left of 682.

Now a declared limit stands in for what latency would have to show, but not for failures. `OverstatedLimitTest` fails without that.

## Figures

All are from `forkline lab` with three coordinators, one run each. None is from real processes. They count the 429s of confirmed calls and hedges, and after the plus those of guesses, which the lab did not count before.

| Share of peak, seed | `parallel` | Before | After | p99, times shorter than `parallel` | Calls |
| --- | --- | --- | --- | --- | --- |
| 3%, 11 | 30 | 468 | 89 + 110 | 1.011 | 1.10 |
| 3%, 12 | 138 | 737 | 187 + 139 | 1.008 | 1.10 |
| 3%, 13 | 749 | 1,587 | 1,031 + 119 | 1.003 | 1.09 |
| 3%, 14 | 108 | 687 | 173 + 117 | 1.011 | 1.09 |
| 5%, 1 | 113 | 1,439 | 222 + 203 | 1.011 | 1.09 |

These runs have 30 s of warm-up, and measure 180 s, of which 120 are the outage. Together they have 2.1 times `parallel`'s refusals, but two of the five have over three times. The last row is from a later build; on the earlier one it had 501 + 224.
About 150 refusals come in the 0.4 s in which the calls that were open drain to the new size.

`outage`, `storm`, and `stalls` with declared limits gave the same figures to the last digit. `lab sweep --runs 60 --declared` saved 0.259 of the mean wait, against 0.258.

**The cost.** The brim outlives the outage, by up to an hour, unless confirmed calls pass it. Over a run that went on for four minutes afterwards, p50 was 19.1 s, against 18.2 s.
Probing above an old brim would win that back, and is not built.

## What did not help

| Tried | Result |
| --- | --- |
| No guess for 100 ms after a refusal, once there is a brim | The same figures on three seeds |
| The same, after any refusal | 492 refusals at the onset, against 461 |
| A brim is known only to 4%, so successes just above it may not refute it | One trace showed such a refutation. The change made no difference on four seeds, and a tool that had grown was no longer noticed in `FoundLimitTest`. |

## Two refusals in a row

With the brim in place, most refusals that `parallel` does not have came in the first second: 25 of confirmed calls and 136 of guesses on one of seeds 11 and 14, and 39 and 105 on the other. Each refused guess made room for the next.
So two 429s with no answer between them now stop a node's guesses at that tool for a moment.

| Seed 11 | Refusals in the first 8 s |
| --- | --- |
| Two in a row stop guesses for 0.5 s | 49 + 95 |
| **For 2 s** | 36 + 28 |
| Any one does, for 1 s | 35 + 25 |

The last would starve a tool that refuses at random. The rest are what the ledger needs to find the brim. A run in which `parallel` meets under 30 refusals still passes three times that.
