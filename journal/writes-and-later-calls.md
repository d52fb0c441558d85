# When a write that has met a guess may leave

**Problem.** A write that guesses had held back waited up to 30 s more behind confirmed calls ([KN6](bugs/KN6.md)), even at a server that had never been full. Proof of room lags behind a rising load, so a cluster's first storm always looked like a full server.
The write kept its place under its tool's limit meanwhile, so other writes queued. The lab's cold `storm` took up to twice as long as in `parallel` mode, which breaks promise 5.

## Options

Both apply only at a server that has never been seen full.

| The write leaves once | Commit | Runs | Doubts, against 4cd04b30's | At servers that drop calls |
| --- | --- | --- | --- | --- |
| Any three calls that were sent after it came are answered | b1640470 | 622 | 1,350 against 1,320 | 275 against 232 |
| **One path has answered 16 such calls in a row, in the order of sending** | f4fc02fe | 1,425 | 3,014 against 3,008 | 513 against 506 |

The runs are those of `forkline lab sweep`, from seed 200001 on, whose write shares a server that drops calls or answers 503. Each is compared with the same seed on 4cd04b30. With the streak, 22 runs had more doubts and 19 had fewer, and the standard error of the sums' difference is 25.

We had expected three answers to be enough, and 134 earlier runs could not show a loss. But a full server that drops calls still answers most of them, and shows its losses only once they are overdue. Five runs went from no doubt to five or more. A streak cannot pass a dropped call, and `AnsweredStreak` already kept one.

## The storm

Seconds at the median and at p99, in the lab with three coordinators. The first rule gave the same: 20.4 and 19.8 s on the first two cold seeds.

| Seed | Storm | `parallel` | 4cd04b30 | The streak |
| --- | --- | --- | --- | --- |
| 107 | Cold | 20.7, 39.3 | 27.4, 42.1 | 20.7, 38.3 |
| 108 | Cold | 20.3, 40.1 | 42.0, 63.6 | 20.0, 38.8 |
| 109 | Cold | 21.1, 40.5 | 43.4, 58.6 | 20.4, 39.8 |
| 107 | First | 23.2, 39.5 | 28.9, 47.3 | 23.0, 38.6 |
| 108 | First | 26.6, 44.6 | 28.4, 44.3 | 25.5, 44.3 |
| 109 | First | 24.0, 40.7 | 33.8, 43.1 | 23.8, 39.6 |

Cold is `lab storm --set rate=12 --set warmup=0 --set measure=60`. The first storm follows 330 calm seconds at a rate of 4, and the figures are of the minute from its start. At a rate of 2, a cold storm took 23.2 s against `parallel`'s 22.5 (seed 107).
