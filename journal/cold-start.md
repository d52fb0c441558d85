# The slower cold start

With [server windows](server-windows.md) and [one price](one-price.md), the lab's waits were within 3% of the release's, but real processes on busy machines were much slower.
We suspected that pauses made roomy tools look full. So we ran both on a quiet machine, where [the benchmark](../docs/benchmarks.md#the-operators-wait) found `chain` 16% to 22% slower
after 50 s of warm-up. CPU for each step was within a tenth of the release's. [A later entry](sooner-start.md) has the fix.

## Where the time goes

Pauses are not needed to explain it. The lab has none, and shows the same loss once its warm-up is as short. Its earlier comparisons had discarded the first minutes.
These are times shorter than serial at p50, from one run each of `forkline lab chain --share 0.03 --coordinators 3 --seed 5 --set warmup=15 --set measure=60 --every 15`. The variants were temporary switches.

| Arrivals from | 15 s | 30 s | 45 s | 60 s |
| --- | --- | --- | --- | --- |
| The release | 1.32 | 1.68 | 1.78 | 1.82 |
| No windows, and no write waits | 1.15 | 1.34 | 1.53 | 1.71 |
| Windows, and writes that wait less | 1.07 | 1.25 | 1.50 | 1.65 |
| The same, with the price's level held at its lowest | 1.07 | 1.26 | 1.54 | 1.80 |

We had blamed the windows, but most of the loss remains without them, so it is the planner's. Part of it is intended: in the first two columns the release made 1.52 and 1.71 times the calls,
which is more than it gained. The calibration may also keep the misses of an untrained predictor for too long. We did not test that.

The guard adds to the loss in two ways, which we saw by counting its refusals on a real cluster that was short of CPU. A path's own window takes tens of seconds to pass the confirmed load.
And a waiting write stops every guess at its server. On a busy server some write is always about to leave, so the load can hardly grow past what has been answered.
For 15 s, that was the reason for about nine refusals in ten. Without those waits, the lab's gain after 50 s was 1.62 instead of 1.52.

That cluster also found bends and brims at tools that had no limit, so a shortage of CPU does mislead the windows. `chain` at 2% of peak waited 18.4 s there, and the release 15.0 s.
Its four cores were overloaded, so those are no figures to publish. On `incident`, the same cores failed the checks. At 3% of peak one workflow was reported as still running, where the release had no mismatch. At 5% there were 3,163 mismatches, of which the three that we read were 503s from a shard whose leader did not answer.

## After a longer warm-up

After 160 s, `chain` was within 1% of the release, so its loss is one of starting. `incident` was 8% slower, with 12.5 calls for each workflow against 13.5, which is a larger loss than two of the three short runs had.
So something else holds its guesses back, and the lab does not show it. We suspect a brim or a bend found by chance, since `incident` has failures and `chain` has none, but we did not read that cluster's statistics.
This is one seed. The other failed its checks on all four clusters at once, the release's too, which suggests a fault of the machine. We kept too little of its output to know.

## A fix that did not pay

The commit "Guess sooner after a cold start" dropped the surcharge for poor accuracy until the first fall. It also let writes pass the answered load by a quarter of what that has over 100 calls.
The next commit takes it back. These are lab runs on seeds 62001 to 62003; the first seed's cold runs were cut off by our time limit.

| | Before | With it |
| --- | --- | --- |
| `chain` after 50 s, times shorter at p50 | 1.58, 1.56 | 1.58, 1.62 |
| `incident` after 50 s | 2.07, 2.09 | 2.09, 2.10 |
| `churn` in its first minute, tool time | 1.005, 1.006, 1.006 | 1.038, 1.034, 1.031 |
| 34 small servers: worst p50 against `parallel`; doubts | 1.00; 6 | 1.08; 7 |

The next things to try are a calibration that forgets faster while the predictor is learning, and taking the worker's own lag out of the latencies that the windows see.

## The runs that showed it

[A sooner start](sooner-start.md) has what was done about these.

**After a cold start, `6b38cc2` is slower than release 0.1.0**: by 16% to 22% on `chain`, and by 2% to 11% on `incident`. The two ran alternately on a quiet machine of 32 cores, at a tenth of peak:
`forkline bench NAME --modes MODE --seed N --warmup 50 --measure 25 --workers 3`, with seeds 61001 to 61003. Each speculative cluster had 12 cores, and the `parallel` one had 8.
Every workflow was right. The host was short of CPU during the first seed.

| Each of three seeds | p50 wait, s | p99 wait, s | Calls for each workflow | CPU a step, ms |
| --- | --- | --- | --- | --- |
| `chain`, 0.1.0 | 11.77, 11.81, 11.88 | 23.7, 24.2, 23.3 | 18.7, 18.5, 17.9 | 2.86, 2.27, 2.28 |
| `chain`, `6b38cc2` | **13.66, 13.97, 14.49** | **26.5, 26.9, 28.7** | 16.7, 16.2, 15.9 | 2.61, 2.38, 2.31 |
| `incident`, 0.1.0 | 8.22, 8.18, 8.16 | 17.4, 16.5, 17.0 | 13.3, 13.6, 13.5 | 2.38, 1.94, 1.85 |
| `incident`, `6b38cc2` | **9.10**, 8.38, 8.34 | 18.6, 16.8, 17.3 | 12.1, 13.1, 13.2 | 2.11, 1.96, 1.98 |
| `incident` in `parallel` mode, `6b38cc2` | 12.64, 12.35, 12.29 | 24.5, 24.3, 24.0 | 10.5, 10.5, 10.5 | 1.58, 1.57, 1.53 |

So `incident` is **1.39**, 1.47 and 1.47 times shorter than `parallel` at p50. Both the planner and the servers' windows start more carefully than they did.

With `--warmup 160`, `chain` has caught up, but **`incident` is still 8% slower than the release**. Here the four clusters ran side by side, on 8 cores each.
**All four runs of seed 65001 failed their checks, the release's too.** Only their counts of mismatches were kept, so the cause is unknown and their waits are void. The host was short of CPU then.

| p50 / p99 wait, s | 0.1.0 | `6b38cc2` | Mismatches |
| --- | --- | --- | --- |
| `chain`, seed 65002 | 11.61 / 23.3 | 11.70 / 22.9 | None |
| `incident`, seed 65002 | 8.03 / 16.8 | **8.69 / 18.0** | None |
| `chain`, seed 65001 | 11.65 / 23.8 | 11.90 / 23.3 | **4 and 2** |
| `incident`, seed 65001 | 8.09 / 16.6 | 9.15 / 18.9 | **2,755 and 14,861** |

Alone on such a machine, with `--warmup 100 --measure 20` and seeds 71001 to 71003, `incident` waits 1.4% to 2.1% longer on `2f755cc` than on 0.1.0, for **5% to 7%** less tool time, against a goal of a tenth.
The two ran alternately, and every workflow was right. The host was short of CPU during the last run.

| Each of three seeds | p50 wait, s | p99 wait, s | Tool seconds for each workflow | CPU a step, ms |
| --- | --- | --- | --- | --- |
| 0.1.0 | 8.08, 8.06, 8.09 | 17.5, 17.1, 16.6 | 27.9, 28.0, 27.4 | 2.08, 1.94, 1.87 |
| `2f755cc` | **8.25**, 8.17, 8.23 | 17.6, 17.1, 17.0 | 26.0, 26.3, 25.9 | 2.04, 1.91, 2.12 |
