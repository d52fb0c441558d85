# KN6, KN27. Guesses put writes in doubt at a server that drops calls (partly open)

Found by the lab's sweep, as [F62](F62.md). It had become a limit of promise 5, and its test had been made to declare the server's size.

- **Showed.** Seed 70481 had 3 writes in doubt under a steady load, where `parallel` had none.
- **Causes.** A trace of each doubted write showed three. Dropped calls swelled the load that the server seemed to have answered: 112, for 97 slots. They also made a bend, and at a bend no write waited. And when a burst of confirmed calls came, the writes that were waiting for guesses were let go into it.
- **Fix.** Writes go by [the proved load](HE2.md), at a bend too. Where a server takes such writes, guesses pass that load by a tenth at most. A write that guesses have held back, and that other calls have overtaken, waits for room for up to 30 s.
- **Tests.** `DroppingServerTest` is the first test again, with default settings. `CrowdedServerTest.norDoCallsThatTheServerHasDropped` and the next fail without the fix.
- **Cost.** The mean wait is 2 to 3% longer at the servers below. A write can wait longer when the load rises, also at a server that has room.

We chose by 50 seeds from 70001 on, with a write and a server that drops calls or answers 503. One seed, a burst, has a third to two thirds of each sum, so small differences are chance.

| Rule | Doubts | Runs with more than `parallel` | Mean wait, s |
| --- | --- | --- | --- |
| `parallel` | 30 | | 9.84 |
| Before | 35 | 8 | 7.94 |
| The proved load for writes | 35 | 5 | 8.01 |
| And for guesses | 36 | 7 | 7.91 |
| Every write waits at a full server, until 5 s after the last guess | 92 | 12 | 8.43 |
| The same for 15 s | 112 | 12 | 8.80 |
| The fix, with 15 s and no cap on guesses | 45 | 7 | 8.27 |
| The fix | 37 | 5 | 8.12 |

We had expected that holding every write would be the safest. It only gathers them, and they then fill the server themselves.

Then we ran 100 such seeds from 91001 on, which nothing was chosen by.

| | Doubts | Runs with more than `parallel` | Mean wait, s |
| --- | --- | --- | --- |
| `parallel` | 7 | | 8.72 |
| Before | 27 | 14 | 7.48 |
| The fix | 13 | 6 | 7.68 |

Those six runs had seven doubts. Four writes had waited their 30 s, three of them at a server that had shrunk. Two met a burst with no guess open. One saw 14 of 18 places taken, by a count that was 43 ms old.
Twice the margin cost 1 to 6% more wait, and did no better than chance. To make no guess at a server that also takes writes would end them all, and with them every gain where one gateway serves all tools.

## The second fix

Traces showed guesses going on, just below the brim, at servers that had already lost calls. Where such a server takes writes, guesses now leave three times the root of the window, up to 30 places.
Four of the six runs then have no doubt: `SmallServerTest.guessesAddNoDoubtOnceAServerHasLostCalls`. We chose by 150 such seeds from 93001 on.

| Rule | Doubts | Runs with more than `parallel` | With fewer | Mean wait, s |
| --- | --- | --- | --- | --- |
| `parallel` | 415 | | | 10.58 |
| The fix | 400 | 12 | 9 | 9.48 |
| And twice the margin for writes | 417 | 13 | 8 | 9.66 |
| And half that reserve before any loss | 421 | 10 | 7 | 9.53 |

The last rule passed five of the six, but is no better on new seeds, and keeps a roomy server with little load at four calls for good.

**Still open.** In 92415 the server's first failure is the write itself. In 92806 it halves with guesses open, and the retries meet two writes. Until then both answer as a roomy server does, so only making no guess beside any write is sure to help. `SmallServerTest.norDoThoseFromBeforeItsFirstLoss` has both, and is marked.
