# What to guess, and where to learn it

Figures are from `forkline lab`, seed 1, with the options in [docs/data/lab.md](../docs/data/lab.md), and read p50 / p99 times shorter than serial, at times the calls.

## What to guess

The first predictor (`7a4a7fa`) counted whole views: all the parts of an output that any later step uses. On `incident` it reached 1.80 / 1.54 at 1.12, against a ceiling of 2.42. A view there holds counts that never repeat, so it was rarely seen twice.

| Unit | Verdict |
| --- | --- |
| The whole view | Measured above. One count, or an id that only a ticket uses, spoils it. |
| Each field alone, with numbers in buckets | Reasoned only. Buckets do not fall on the thresholds, and fields that move together get odds that are too low. |
| Each later argument directly | Reasoned only. Knows nothing until every step under an expression has ended. |
| **What one later step asks of one output** | Chosen. `hits > 100` is guessed as true or false, and an example output stands for it. |

With one guess and no hedges, the new predictor and planner gave 1.96 / 1.59 at 1.12 (`5c463b7`): the same calls as before.

## Odds

Counts mislead. An answer seen once comes back two times in three in `chain` and once in fifty in `noise`. So each kind of count keeps its own record of being right. In one `chain` run, guesses given 0.55, 0.67, 0.76 and 0.83 were right 0.58, 0.72, 0.78 and 0.79 of the time. `noise` makes 1.000 times the calls.

For one runbook and one service, `incident` goes from 1.47 on the first run to 1.81 on the second, 2.06 on the fifth and 2.14 on the tenth, where it stays.

## A wrong guess of ours: every match is an echo

We stored any answer that equalled an argument or an earlier output as an echo of it. The lab then showed the first, simple planner *ahead* of the new one for the same calls on `chain`: 1.93 at 1.43, against 1.88 at 1.43 with the same floor (five of the runbooks). We blamed forgetting, but switching it off raised accuracy only from 0.767 to 0.773, of a possible 0.80. The cause was chance: with 50 values and seven clues, about one answer in nine matches some clue, and its count was split.

An echo now has to follow its clue when the clue changes (`1dc2903`). With a slightly later reaction to drift in the same commit, `chain` went from 1.99 / 1.91 to 2.02 / 1.93, at 1.57.

## Where it learns

`chain --share 0.05`, at `1dc2903`:

| Who learns | Result |
| --- | --- |
| One coordinator, from everything | 2.00 / 1.85 at 1.58 |
| Each of 24 shards alone (`--coordinators 24 --no-gossip`) | 1.26 / 1.14 at 1.30 |
| Each of 3 coordinators alone | 1.88 / 1.76 at 1.59 |
| **3 coordinators that gossip** | 2.00 / 1.89 at 1.59 |

Learning from a coordinator's own replicas was only reasoned about. It equals gossip for three nodes and decays as the cluster grows, and followers would have to evaluate runbooks. Gossip carries lessons instead of tables, so it needs no merge and works for any predictor.

Results for refuted arguments are not taught. They are real, but a real tool asked about the wrong culprit does not answer as it would about the right one. We did not measure the other side.

## What is left

`chain`'s first step depends on the service, and the long tail of services has not been seen. That step is guessed right about 63% of the time after three minutes at a tenth of peak. Nothing can be learned faster there, and it also sets the pace after an outage changes every answer: 60 s later the ratio is back to 1.72, of 2.0, at a twentieth of peak. The fall is quick: arrivals in the first 10 s of an outage make 1.56 times the calls, and later ones at most 1.03.
