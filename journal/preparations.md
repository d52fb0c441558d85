# Preparing a workflow before it is submitted

## The problem

Perfect guesses would shorten `incident` only a tenth more than ours do, since one slow read and the writes remain. But an alert is pending for
minutes before it fires. A queueing model said that making the reads in that time takes the median from 8.4 s to 1.8 s.

Lab figures below are of `forkline lab incident --coordinators 3 --share 0.01`, with 120 s of warm-up and 120 s measured. They are times shorter than
serial at p50 / p99, then calls as a multiple of serial's. Each is one run, and differences under 2% mean nothing.

## How a submission gets the calls

| Option | Verdict |
| --- | --- |
| Start a real workflow early, and hold it before its first write | It would take the id, show steps and fill the log with false alarms. Not built. |
| Keep the replies in a cache that a workflow looks into | A second way for a step to get an output, with its own rule for freshness. Open calls would be lost. Not built. |
| Give the preparation a nonce and a `Reads`, and let the submission take both | Chosen. The calls already have the names that the turns will ask for, so `ReadTurn` judges them unchanged. The nonce is logged with the submission, so a new leader adopts them from the workers too. |

One line of the commit rule did have to change. A new leader took any open call of the first step for fresh, because it could only have been sent in its turn.
That is untrue of a prepared call. `model/prepare.pml` and a planted bug keep the case.

Two things are dropped at adoption. An error from before the submission would fail a step that an unprepared workflow might pass. And replies that are
nearly stale would be asked for again one turn after another, which is slower than not preparing. So whatever cannot be used at once, and has used three quarters of its
`fresh_for`, is left to the planner.

## An alert's workflow is in another shard

Its id holds the fingerprint and the time of the firing. The time can be predicted, but the fingerprint covers external labels, which the rules API does not show.
So the preparation lives under a digest of its route and input, and the webhook carries its results over, with the times at which they were sent, less the
clocks' largest skew. Open calls stay behind. Forwarding them would need a protocol between shards, for reads that the watch should have started sooner anyway.

A claim does not remove the results, because the shipped Alertmanager file delivers each alert to three coordinators at once, and any of the three
submissions may win. It binds them to one workflow id instead. The webhook waits 250 ms at most for them.

The watch could have called Prometheus from a coordinator, but secrets and TLS keys live on workers. It asks a shard's leader for one read of a tool instead. That read is a
confirmed call: as a guess, each failure would have been charged to a budget that only successes refill, and a long outage of Prometheus would have ended the watch for good.
Its first version went through every namespace four times a second, which kept idle ones from going to the disk. The catalog's index now lists the watches.

## Whether a preparation guesses

Both were built. The loser is `5037df6`, in which the ordinary planner also runs for a preparation. Seed 1511, with 90% firing:

| | 30 s ahead | 5 s ahead |
| --- | --- | --- |
| Unprepared | 2.10 / 1.91, 1.23 | |
| Real results only | 8.28 / 2.44, 1.14 | 2.30 / 1.82, 1.21 |
| With guesses | 9.23 / 1.83, 1.09 | 2.57 / 1.64, 1.08 |

Guessing gained at the median and lost more in the tail. The fall in calls suggests why: the planner charges a preparation's calls as waste and credits no saving, so the price
rises and submitted workflows stop guessing. That could be mended, but half a minute is enough for a chain of real results, and nobody waits for it.

## How much room it leaves

A call cannot be taken back, so giving way means not starting. Seed 1, unless a cell says otherwise:

| A preparation leaves free | Roomy tools, 90% fire | Tools with 1.3 times the serial load, declared, 30% fire (unprepared: 1.81 / 1.59, 1.09) |
| --- | --- | --- |
| A quarter of the places, or two roots of their number | 2.63 / 2.00, 1.24 | |
| One root, which is where guesses begin to compete | 9.26 / 2.33, 1.14 | 1.78 / 1.59, 1.22 |
| Also more as fewer fire, up to half | 9.26 / 2.33, 1.14 | 1.79 / 1.58, 1.15 |
| The same, up to nine tenths | 8.28 / 2.44, 1.14 (seed 1511) | 1.87 / 1.64, 1.13 against 1.88 / 1.64, 1.11 (seed 1511) |
| The same, but a window that no workflow wants may be filled | 9.23 / 2.45, 1.13 (seed 1511) | |

The first rule was a wrong guess. A server that declares nothing has a window only a quarter above its load, so nearly every prepared call was refused, and the
guesses that then had to be made kept it so. The last row mends a fault that no workload showed, and that came to light in reading the rule: a window grows only when it is filled, so
on a quiet cluster a storm of pending alerts would have made two calls at a time for ever.

The price is paid where few fire and the tools are roomy but do not say so. With 30% firing there, the third rule gave 2.18 / 1.85 for 1.86 times the calls, since most preparations
got only some of their reads. Preparing fewer of them wholly might do better, and was not tried.

## On real processes

`forkline bench incident --share 0.008 --warmup 70 --measure 50`, with seeds 15121 to 15123. Four runs at a time shared one warm cluster of three coordinators on 8 cores, each in
its own namespace. The serial runs were made on another machine. Every workflow was checked, and none differed.

| | Seed 15121 | Seed 15122 | Seed 15123 |
| --- | --- | --- | --- |
| Serial: p50 / p99 in seconds | 18.19 / 33.4 | 17.92 / 34.2 | 17.76 / 32.1 |
| 30 s ahead, 90% fire: times shorter, calls | 7.52 / 2.37, 1.17 | 8.83 / 2.33, 1.14 | 7.64 / 2.04, 1.14 |
| The same in `parallel` mode | 6.91 / 1.52, 1.09 | 7.19 / 1.47, 1.08 | 7.08 / 1.39, 1.07 |
| `--capacity 1.3`, declared, unprepared: seconds, calls | 9.91 / 20.0, 1.10 | 9.78 / 19.9, 1.10 | 9.70 / 19.9, 1.09 |
| The same, prepared, 30% fire | 10.08 / 20.1, 1.33 | 9.90 / 21.0, 1.34 | 9.72 / 20.0, 1.31 |

This is far below a tenth of peak, which that machine could not carry from a cold start. With `--share 0.02`, four at a time, it was overloaded: its nodes dropped half of the
preparations, and the median was 6.3 s.

The last row wastes more than the lab does, and is 0.3% to 1.7% slower at the median. Part of the calls come as the run ends and the tools empty. The rest is probably slow learning: a real cluster has 24
shards, each of which learns by itself how many fire, and it hears of those that do 30 s before it gives up on the others. Learning on the whole node, and counting each preparation when its minute is over, is the next thing to try.

## The tail

The goal was 3.5 times shorter at p99, from a model that prepared every read which no write affects. One of `incident`'s seven runbooks pages after two quick reads, and makes its slow ones
afterwards. Preparations stop at the first write, so that runbook gains almost nothing, and it is the tail. Letting them pass the page gave 9.80 / 3.83 at 1.11 calls on seed 1511, against
8.28 / 2.44. We kept the rule, because the API promises that only the reads before the first write may be early, and evidence that is gathered after a page is meant to be of that moment.
