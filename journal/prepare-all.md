# `prepare: all` and `share_for: fresh`

## The problem

A preparation stopped at the first write, so a runbook that pages early gained little. And a shared reply could be older than its workflow, so no read that decides a remediation could be shared.

## Design

Neither stores or sends anything new. `prepare: all` only moves the step at which a preparation stops. The planner already holds a read behind each write that may affect it.

`fresh` uses the milestone that a resume uses: a call qualifies if its coordinator had heard of that milestone when it ordered the call. Comparing the call's time with the submission's would trust two clocks.
The milestone is taken at the workflow's first such read, so other runbooks pay nothing. One whose first such read comes late shares less than it could.

| It meets | `prepare: all` | `share_for: fresh` |
| --- | --- | --- |
| A cancel, a deadline, a dry run | As `true` | As a duration |
| A hold, a doubt, a shared key | They only delay the write. A read that is then past `fresh_for` is made again. | The write is a barrier, as ever. |
| A resume | Adopts no preparation | Only calls from after the resume |
| A new leader, a restore, growth | The preparation may be lost. | The new leader takes a later milestone. |
| An upgrade | 503 until it ends | 503 until it ends |
| A skipped wait or poll | Still stops it | |
| Each other | | A preparation shares no such call, since none can be from after its submission. |
| A tool that changes between `fresh` and a duration | | Workflows of a replaced runbook share nothing, since neither is the stricter. |

## Figures

`forkline lab`, seed 31, one run each, against `parallel` with no opt-in. The storms ran at 0.5% of peak on three coordinators, and `incident` at 0.3%.

| Workload | p50 / p99, s | Times shorter | Calls | Goal |
| --- | --- | --- | --- | --- |
| `incident-prepared` | 1.82 / 8.96 | 6.8 / 2.8 | 1.12 | 6 / 2.5 |
| `triage-prepared`, with no hints | 1.21 / 12.00 | 8.8 / 1.69 | 1.11 | 8 / 1.8 |
| `remedy-advised` | 8.97 / 30.14 | 1.32 / 1.06 | 1.03 | 1.4 |
| `remedy-prepared` | 5.05 / 26.36 | 2.35 / 1.21 | 1.04 | 2.3 |
| `storm-fresh` | 13.51 / 31.28 | 1.38 / 1.22 | 0.88 | 1.4 / 1.35 |
| `storm-prepared` | 11.39 / 28.48 | 1.63 / 1.34 | 1.03 | No longer a tail than the row above |

Five of the workloads also ran at once on one real cluster, with 16,170 workflows checked and no mismatch. The machine's load average was 120, so their waits are void.
`triage-prepared` alone then took 1.3 to 1.4 s at p50 in its last minute, and 7.0 s in the half minute before, still on a starved machine.

## What went wrong

The barrier first asked the catalog whether the tool was `fresh`, between a call's permit and its order. Simulator seed 5099 threw there, and the permit was never given back. It now goes by the call's own definition.

Two short fault runs on that machine broke no rule of sharing or preparing, but both failed. In one, a restored cluster gave no answer about one workflow, whose runbook uses neither feature. That is not traced.
In the other, three clusters shared five cores, and seven optional reads timed out three times although their tool had answered.
