# Workloads like the runbooks that people write

## The problem

`incident` draws its answers from short lists, and has no loop, poll or wait. Guessing gains 1.4 to 1.5 there against `parallel`, and far less on runbooks that are ported from public ones.
A throwaway model in the lab had `triage` and `remedy`, with no oracle. They were frozen at `54297f6d`, before any tuning for them. All their times and odds are assumed, and were written by a model.

## Choices

| Question | Chosen | Why |
| --- | --- | --- |
| Pace | Five alerts a second, in one namespace | An incident every 20 s would take five hours for 3,000 workflows. Answers follow the incident and not the clock. Incidents in one service overlap more than they would, which hurts a guess from the latest reply. |
| A query's time | `since`, from `workflow.started_at` | The docs advise that. Answers and latencies leave it out, so each mode meets the same workflows. |
| Real shapes | The answer is the first row of a Prometheus, Loki or Kubernetes reply, and the tool's `output` takes it | The runbooks stay as they were, and the lab needs no worker. |
| The oracle | Takes the start, the request ids and the stamps from the real run, and computes the rest | Writes quote whole replies. The audit checks each id against the tools' record. |
| A poll | The oracle keeps a serial clock, and checks only the last round | A runbook that reads pods after a `patch` must poll first, or its answer depends on timing. |
| A hint | 0.5 s; right nine times in ten, and otherwise empty | As in the model. `triage-advised` has them, and strips them, since Forkline has none. |
| `unseen`, `aftermath`, `declare` | Written for this | With every guess right they gain 2.4 and 1.46. The medians of `declare` add up to 9.4 s, or 2.85 s side by side. |

We first took a loop of reads to go one item at a time in `serial` mode. A test showed that the items go at once.

## Release 0.2 (`467f7b0b`)

Three coordinators and three workers, on five cores of a busy machine. Seed 7301, five workflows a second, 120 s discarded and 300 s measured, one run each, with both modes and three or four workloads at once.
Each mode had about 2,000 workflows checked, or 3,300 in the storm, and none mismatched. Ratios are against `parallel` with no opt-in.

| Workload | p50 / p99, s | Times shorter | Calls | Tool time |
| --- | --- | --- | --- | --- |
| `triage` | 9.45 / 19.09 | 1.12 / 1.06 | 1.09 | 1.14 |
| `triage`, nine in ten with `prepare: true` | 1.37 / 13.66 | 7.7 / 1.48 | 1.11 | 1.14 |
| `remedy` | 11.49 / 31.11 | 1.02 / 1.05 | 1.04 | 1.06 |
| `agent` | 15.73 / 27.10 | 1.64 / 1.33 | 1.56 | 1.59 |
| `unseen` | 10.03 / 19.87 | 1.00 / 1.00 | 1.01 | 1.01 |
| `aftermath` | 18.96 / 27.97 | 1.00 / 1.00 | 1.01 | 1.01 |
| `declare` | 9.89 / 13.14 | 1.00 / 1.00 | 1.00 | 1.00 |
| `incident` | 8.72 / 17.78 | 1.40 / 1.37 | 1.25 | 1.45 |
| `incident`, with `prepare: true` | 1.87 / 13.37 | 6.5 / 1.82 | 1.14 | 1.19 |
| `storm-moment` | 17.55 / 38.63 | 1.08 / 1.04 | 1.05 | 1.08 |

`parallel` with the same preparations gains 7.6 / 1.31 on `triage`, and 6.6 / 1.15 on `incident`. The model had 1.13 / 1.08 for `triage` and 1.01 for `remedy`, so the port moved little.

Once `together` was built, `declare-advised` took 3.38 s at p50 on real processes, which is 2.9 times shorter than `declare`.
