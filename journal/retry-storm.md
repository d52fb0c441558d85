# A server that its retries keep down

In `forkline lab sweep`, seed 60195 failed 405 workflows with guesses and none in `parallel`. A burst meets a server of 76 slots that shares its processor, is 90% busy, and serves 50 namespaces. All figures here are from the lab, in virtual time.

## The cause

A trace of the server's calls showed no guess or hedge from 5 s before the burst until the collapse was over. Earlier guesses had left 87 calls open as the burst began, where `parallel` had 68.
From then on, both modes had calls past their time-out of 30 s. The server went on working on them, and their retries came on top. With guesses it settled at 11 retries a second, nearly all of which timed out, until `retry_for` ended.

`RetryBudget` exists to stop that, but each namespace has one on each coordinator. Those 150 budgets allowed 7,500 retries at once and 75 a second, at a server that can answer about 18.

We moved the burst by up to 0.6 s, in steps of 0.1 s. `parallel` then collapsed in 7 runs of 12, and `speculative` in 10. In each of the 10 it failed more workflows.
So `parallel` was lucky on this seed, and guesses also did real harm: they tipped over a server that had no way back.

## The options

- Fewer guesses would not help, since the server collapses with none. We did not build it.
- One budget for the whole server would let one namespace's time-outs hold back another's confirmed calls. We did not build that either.
- A read can rest by its own count of time-outs, which works however the reads are divided among namespaces. We built this.

The first retry does not rest. Nor does one at a tool with a declared limit, or one whose tool has just answered another call quickly. The last attempt is still made when `retry_for` ends.

The hard set is `forkline lab sweep --runs 16 --seed 62001`, with `--set` for `server.full=shares`, `server.load=0.95`, `server.slots=30`, `server.namespaces=50`, and `{median: 3, sigma: 0.8}` for `tools.logs` and `tools.metrics`. We chose by it, so it is no independent check.

| The longest rest after 2, 3 and 4 time-outs, in time-outs | Failed in the hard set: `parallel`, `speculative` | Failed with the moved bursts |
| --- | --- | --- |
| None, as before | 1,021 and 1,056 | 3,401 and 5,115, in 12 runs |
| 1, 2, 3 | 207 and 209 | None, in 8 runs |
| 1, 3, 7 | 12 and 12 | Not run |
| **2, 4, 6** | 6 and 8 | None, in 12 runs |

The even steps gave shorter waits than doubling on the seed that still fails, and they grow less during a long outage. The variants were switches, and not commits.

## The check

On 160 other seeds, from 61001, no run had more failures than `parallel`, before or after. Five rows changed, all slightly. Five medians were over 1.05 times `parallel`'s and two p99s over 1.3, both before and after, and guesses had 148 doubts in both.
`forkline lab chain incident` printed the same figures to the last digit.

## What is left

- Guesses still lengthen such a backlog. With the moved bursts, p99 was up to 1.67 times `parallel`'s.
- Seed 62015 of the hard set still fails 8 workflows, against 6 in `parallel`.
- As first built, a lone read could notice four minutes late that a hung tool was back. So one read at a time for each server and coordinator now goes without its rest. Seed 60195 still fails no workflow; the tables above are from before that.
- Nothing here was run on real processes.
