# Workloads whose reads can be shared

The benchmark's tools answered each workflow differently, so that a serial oracle could compute every reply in advance. Nothing could be shared, and any sharing would have been a mismatch.

## Checking a reply that belongs to another workflow

The audit of a workflow takes the tools' record of its own calls, and the tools then forget them. A shared reply may be committed after that, by any number of workflows.

| Option | Why it was or was not chosen |
| --- | --- |
| Keep every reply by its request id | The tools' memory would grow with the run, and each shared step would cost the audit a request. |
| Accept any answer that the query had in the last 40 s | It would pass a read that was sent before the workflow's own write, which is the bug that matters most. |
| **Each reply carries a sealed stamp** | It says who asked, when it was asked and answered, and what the answer followed. The seal needs the seed, which the cluster never sees. The lab uses the same check. |

The oracle runs each step at the moment that its stamp names, so it still computes every output itself.

## What a write does to an answer

In `incident`, a workflow that has scaled a service then mostly finds it healthy. If everyone's writes counted that way, the popular services would be healthy nearly always: at a tenth of peak
the first is scaled several times a second. Four of the seven runbooks would skip their slow reads, and no figure could be set beside the old ones. So a write draws the answer again with the same odds.

Lab figures at 1% of peak on seed 1, taken before any sharing existed, show that the variants are like the originals. They are p50 / p99 in seconds.

| | `incident` | `incident-moment` | `storm` | `storm-moment` | `storm-wide` |
| --- | --- | --- | --- | --- | --- |
| `parallel` | 12.2 / 24.1 | 12.3 / 24.9 | 19.1 / 41.0 | 18.6 / 39.6 | 18.8 / 39.3 |
| `speculative` | 8.5 / 17.7 | 8.2 / 17.0 | 17.5 / 39.5 | 16.1 / 37.1 | 16.5 / 37.5 |

Guessing does a little better on the variants, probably because a popular query now has one answer for 30 s. A gain from sharing must be quoted against the variant, not the original.

## Reads that decide a remediation

`share_for` belongs to a tool, and each of the four read tools has steps that decide a `scale`. An argument that differs for each workflow would have stopped their sharing, and also changed what the predictor sees.
So those steps call a second tool, as a user's would. The two tools divide the slots, and so cannot lend each other room. That makes the figure a little pessimistic for `storm`.

## The public runbooks

`public` copies which call needs which from six runbooks that a user had ported and timed. It was written once from that description, and not adjusted afterwards. These are mean waits in seconds over seeds 411 to 413,
measured as [the searches](jobs.md#what-it-gained) were, beside the gain that the user found on real servers.

| Runbook | `serial` | `parallel` | `speculative` | Gain over `parallel`, by seed | The user's |
| --- | --- | --- | --- | --- | --- |
| `crash-looping` | 6.9 | 3.4 | 3.4 | 1.00, 1.00, 1.00 | 1.00 |
| `node-cpu` | 7.5 | 3.0 | 2.8 | 1.08, 1.06, 1.06 | 1.02 |
| `disk-space` | 6.3 | 6.3 | 5.8 | 1.08, 1.07, 1.08 | 1.09 |
| `api-budget-burn` | 10.7 | 7.1 | 5.8 | 1.25, 1.19, 1.22 | 1.24 |
| `replicas-mismatch` | 4.4 | 2.8 | 1.6 | 1.74, 1.74, 1.71 | 1.54 |
| `cardinality` | 19.2 | 10.4 | 7.2 | 1.49, 1.44, 1.46 | 1.78 |

Over all six, guessing is 1.08, 1.13 and 1.13 times shorter than `parallel` at p50, and 1.32 to 1.36 at p99, for 1.02 times the calls. That is 96% to 98% of the ceiling's gain, so better guesses cannot add much here.
