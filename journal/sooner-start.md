# Starting sooner, without the harm

[The slower cold start](cold-start.md) left `chain` 16% to 22% behind the release after 50 s. The windows and the price had never been tuned together. This is what `04bf4ad1`, `03edccef`, `2d719b1d` and `8bc4b02f` changed, and why.

Trials were temporary switches in `forkline lab`, one run each, on three coordinators. Gains are times shorter than serial, as means over the ranks around p50, on seed 5 at 2% of peak.
Harm was tried on the 33 bad seeds of the earlier sweep, with the cheaper seeds from 1 to 100 or to 200. That set is chosen to be hard, so its counts are no rates.

## The price

| `chain`, arrivals from | 20 s | 40 s | 60 s | 80 s |
| --- | --- | --- | --- | --- |
| The release | 1.24 | 1.62 | 1.76 | 1.82 |
| No windows | 1.16 | 1.40 | 1.58 | 1.72 |
| No windows, no calibration | 1.15 | 1.36 | 1.57 | 1.74 |
| No windows, the price held at its floor | 1.47 | 1.75 | 1.86 | 1.92 |
| **Windows, and a price that allows for learning** | 1.20 | 1.62 | 1.77 | 1.83 |

We had suspected the calibration, and it was innocent. The feedback on the price was the cause. While the predictor learns, guessing does not yet pay its way, and the wasted calls are what teach it.
A price held at its floor took 2.2 times the tool time, and a large advance with no surcharge took 2.0 times on `churn` in its first 30 s. What tells the two apart is that accuracy rises in one and not in the other.
So the allowance is scaled by how much better guesses are than the mean of their era. `churn` stays at 1.01. The same term speeds the recovery after `outage`.

The price also could not fall below its floor, so at low traffic every swing of chance raised it. Waste that was allowed and not made now counts as credit.

Hedges at the start were learned from one trial in 400 calls, which cost `learning` 3%. One trial now shows whether attempts differ at all, and only then do more follow.

**A tenth less tool time on `incident` is still missed.** Seven more variants of the floor, the hedges' price and the urgency all fell on the line that [one-price.md](one-price.md) found: a tenth costs about 2.7% of p50.
A floor of 0.09 saved 5% there, but cost `rejoin` 3%. Spending only 95% of the allowance saved 8% on real processes, and cost 3.2%. We kept the wait.

## The window

A step of 2 in place of 1.25 removed most of the windows' share of the loss, and harmed 12 medians of 106 where 1.25 harmed 7. So the window doubles only the load for which the evidence is four standard errors strong.

At a server that drops calls, lost calls still count in the load, so quick replies seemed to prove loads that the server never carried. Samples were ordered only within a path, which means nothing with fifty paths.
Ordering them across the server took the runs with a p99 over 1.3 from 9 to 5, and those with more doubts from 14 to 6.

A dropped read waited for its time-out, since a namespace with few runs had no late hedges. It is now sent again once the guard takes it for overdue. At first we gave the reserve to every hedge of a sure call,
and so to trials at the start too: 8 medians of 181 were harmed, against 1 once only overdue calls had it.

## Writes

| A write waits | Doubts in 106 hard runs; `parallel` had 51 |
| --- | --- |
| As before | 89 |
| At any server that is known to be full, up to 10 s | 148 |
| The same, up to 30 s and with a larger reserve | 347 |
| Never | 69 |

Waiting longer is worse, which we did not expect. A write follows its own workflow's last reply, and so takes the place that has just been freed. One that waits gives that place away.
But with no waiting, 13 of 100 `overflow` runs had a doubt when replication took 20 ms. So a write still waits while guesses hold the load near the highest that has been answered.
A margin for the write, and guesses that stay within a tenth of that load, brought 15 runs of 150 down to between 1 and 4. **It is not zero.** Waiting writes also used to count as open calls, which inflated every load that was measured.

At a busy server, a write now stops the guesses only after it has waited a while. That raised `rejoin` from 2.43 to 2.49 for arrivals from 40 s.

## A slower server, and a pause

A queue cannot lower a server's throughput. So a server that stays slow while it answers fewer calls has changed, and is measured afresh. Guesses return in 60 to 100 s, and not 900.
Estimating throughput from load and latency failed in a deep queue, where overdue calls are not counted, so replies are counted instead. Restarting with the present load as shown was quicker, but harmed 7 medians of 181 against 3.

A story with a pause of 2 s showed the fault that real processes had hinted at. The pause left a bend and a brim that were still there 30 s later. Calls that are overdue while the whole server is silent are no longer timed,
and late answers take a brim back even if some chance failures were among them.

The first form judged silence for each path. On 500 new seeds (50001 on), three servers that shared a processor and then halved collapsed, the worst to 35 times `parallel`'s median: with a path for each namespace, every slow call looked like a pause.
The tuning set had no such seed. After the fix, the worst of those three was 1.36.

Stricter evidence (2.4 standard errors), or none of the doubling once a server has been seen full, took the harmed medians among 20 hard seeds from 10 to between 5 and 8. But each made a gateway's healthy path or a slower server wait too long for its guesses, so neither is in.

## The check

`forkline lab sweep --runs 500 --seed 60001` ran once on the final code, and nothing was changed afterwards. The earlier figures are from other seeds.

| Runs of 500 | Before | Now | Goal |
| --- | --- | --- | --- |
| p50 over 1.05 times `parallel`'s; the worst | 4; 1.12 | 4; 1.65 | 5 |
| p99 over 1.3 times; the worst | 15; 6.2 | 7; 2.56 | **Missed**: 0 |
| More doubts; all doubts, against `parallel`'s | 18; 212 against 207 | 12; 266 against 231 | **Missed**: 0 |
| More failures | 0 | 1 | **Missed**: 0 |

The failure is seed 60195: a burst at a server that shares its processor and is 90% busy. `parallel` just gets through, with a p99 of 311 s. With guesses, 405 workflows fail.
We suppose that calls pass their time-out and the retries keep the server down. It still fails with nothing sent again, and with no fresh measuring. We did not run it on the earlier code. [A later entry](retry-storm.md) has the cause and the fix.

Real processes ran on one machine of 8 cores, with `forkline bench NAME --modes speculative`. Every workflow was right. The machine was short of CPU while each cluster warmed up.
These are of `03edccef`, which still held back a twentieth of the allowance. A cell is p50 / p99 in seconds, from one run.

| | The release | `03edccef` |
| --- | --- | --- |
| `chain`, 5% of peak, 60 s after a warm-up of 50 s, seeds 82001 and 82002 | 12.10 / 24.4, 12.08 / 24.7 | 11.88 / 23.6, 11.81 / 23.8 |
| `incident`, the same, seed 82001 | 8.13 / 16.9 | **8.64 / 17.9**, for 12% less tool time |
| `incident`, 1.5% of peak on 4 cores, 150 s after 60 s | 8.14 / 16.8 | **8.40 / 17.2**, for 8% less tool time |
| `stalls`, the same, for 90 s, against `4978de2` | 8.74 / 33.4 | 8.45 / 18.2, for 4% more calls |
| `chain`, 3% of peak on 4 cores, which were overloaded for the first 100 s | 12.10 / 24.7 | **12.80 / 38.3**; level from 120 s on |

On the final code, `incident` at 4% of peak waited 8.26 / 17.1 s in the minute after a warm-up of 50 s, and the release 8.15 / 16.9 s. It took 4% less tool time. `rejoin` waited 9.36 / 16.8 s against 9.30 / 16.8 s. Those are single runs, on seed 82003.
In the lab, on seed 70001, `steady` had 0.38% hedges, and `noise` and `churn` took under 1% more tool time. Forty warm, half idle servers saved 40% of the wait, and 41% with their limits declared. One of those runs had a doubt.

On one server of 20 slots, `parallel` and then `speculative` gave 5.10 / 6.08 and 5.05 / 6.62 on `crowd`, 6.16 / 7.63 and 4.45 / 7.98 on `overflow`, 41.9 / 47.3 and 42.4 / 48.1 on `rush`, and 5.10 / 6.00 and 3.27 / 5.66 on `drops`.
That is one seed of `03edccef`, with no failure or doubt. A real cluster that had found such a server full at 19 calls still reported 19 after a restart of every node and four more workflows.

The demo showed 2.0 times on 4 cores and 1.9 on 2, at `03edccef`. A run of the final code on 2 cores of another machine was overloaded throughout, and showed **1.2**.

The windows, the price and the hedges now have 64 named constants, where they had 57. We had meant to end with fewer.
