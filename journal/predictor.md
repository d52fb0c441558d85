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

## How much more there is to learn

We expected a better predictor to be the way to a shorter wait. So we recorded the lessons of whole runs (seed 2), and replayed them through variants. On `chain` at a tenth of peak, steps after the first were already guessed right 0.798 of the time, of a possible 0.80. The first step was at 0.60: it depends on the service, and about a quarter of arrivals name one that this runbook has not met. Nothing can learn that faster.

What is left to gain is where data is thin, or stale.

| Change | Measured | Kept |
| --- | --- | --- |
| A streak is drift only if chance would seldom give it. Before, three of a common second answer were enough. | `incident`: accuracy from 0.780 to 0.782 | Yes |
| Forgetting at 0.93 or 0.99 instead of 0.97; three times the proof that a clue matters; three times the memory for odds | Within 0.001 | No |
| Learning from refuted calls as from any other | `chain` at 2% of peak: from 1.94 to 1.96 | No |
| The same, only for arguments seen four times or less | 1.95, with the new prices | Yes |

A refuted call's reply is real, but a real tool asked about the wrong culprit need not answer as it would about the right one. The benchmark's tools cannot show that harm, so we took the smaller gain, which real answers soon outweigh.

Two ideas were only reasoned about. Sharing tallies between runbooks that make the same call would about double the data for a few of `incident`'s steps, and a run with ten times the data was only 2% better. Learning from `serial` and `parallel` workflows would pass their values to others' guesses, which someone who chose those modes does not expect.

## After every answer has changed

A service that is seldom seen kept its old answer, which also dragged down the odds of fresh ones. `Horizon` looks for the point before which tallies have stopped being right, and drops them all. This is `outage` at 4% of peak, 60 to 90 s after its end. The score is Brier's, less a constant.

| Predictor | Accuracy | Score |
| --- | --- | --- |
| As it was | 0.656 | 0.455 |
| Forgetting more slowly in bad times | 0.648 | 0.451 |
| With a horizon | 0.669 | 0.476 |
| **And less quick to distrust all its odds** | 0.682 | 0.492 |
| An empty one, started 10 s after the end | 0.691 | 0.517 |

The last row is about the most that forgetting can give: the rest is the time that it takes to see each service again. A horizon that needed less proof (6 instead of 9 to 10) recovered no faster to speak of, and its false alarms cost calm `chain` 0.012 of accuracy. In that window the wait went from 1.35 to 1.40 times shorter than serial, against 1.5 before the outage.

Later work is in [compiled-planner.md](compiled-planner.md) and [pieces-of-names.md](pieces-of-names.md).
