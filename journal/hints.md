# Hints

## Is a narrow query a guide to a wide one?

`rigs/trials/narrow-queries.py` asks a real Prometheus 2.42 for the pod with most errors. The samples are made up: incidents that are 2 to 15 minutes old, with noisy counts. So the times are real, and the agreement is only as true as that model.
One run, on a busy machine.

| Range | One bad pod: agrees with 15m; with 1h | All pods alike | Over 40 services | Its time, ms |
| --- | --- | --- | --- | --- |
| 1m | 0.97; 0.80 | 0.43; 0.37 | 0.03; 0.03 | 21 |
| 5m | 0.97; 0.80 | 0.77; 0.80 | 0.03; 0.03 | 27 |
| 15m | 1; 0.83 | 1; 0.83 | 1; 0.97 | 26 |
| 1h | 0.83; 1 | 0.83; 1 | 0.97; 1 | 54 |
| 6h | 0.43; 0.50 | 0.83; 1 | 0.93; 0.93 | 279 |

An earlier run, with five times the series and one hour of them, had 0.90, 0.52 and 0.47 for 1m against 15m, and 56, 65 and 124 ms for 1m, 15m and 1h. The sets of 40 services overlap, so their column is nearly one trial.

A narrow query is a good guide where there is a culprit, and anything from useless to good elsewhere. It is ten times as quick as six hours, and **no quicker than 15 minutes**, since the series cost more than their samples.
So hints were built, but nothing about one is assumed: the planner learns how often it answers, how often it is right and how long it takes, and stops asking if it does not pay.
`triage-advised` assumes a log search that is eight times as quick and right nine times in ten. Loki is in neither Debian nor conda-forge under that name, so that was not tried.

## The design

A hint is a [scout](scouts.md) with another request, and meets everything as that does. It passes no barrier of its step or of its own tool, so a cache is no new risk.
It is compiled as a `Step` with its step's id. Its arguments are no dependency of that step, so it can delay nothing.

## Figures

`forkline lab triage-advised --coordinators 3`, seed 1, one run each, against `parallel` on `triage`.

| | p50 / p99 | Calls | Tool time |
| --- | --- | --- | --- |
| No hints | 1.27 / 1.23 | 1.16 | 1.28 |
| Hints for the forks that have started | 1.39 / 1.37 | 1.29 | 1.42 |
| For any likely fork, at the scouts' price | 1.35 / 1.29 | 1.26 | 1.36 |
| Each needed call of the step earns budget at the hint's tool | 1.43 / 1.48 | 1.37 | 1.46 |
| That, and guesses wait for a hint that is on its way | 1.42 / 1.43 | 1.34 | 1.38 |
| Instead, the futures count on that hint | 1.44 / 1.50 | 1.37 | 1.46 |
| **Both** | 1.43 / 1.47 | 1.33 | 1.38 |
| Both, also for hints that are yet to be asked for | 1.43 / 1.49 | 1.35 | 1.41 |

We took the third row for a worse plan. The cause was the budget: a tool that only gives hints has no needed call, so it had spent its advance, and sooner than before.
