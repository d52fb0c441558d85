# A slow start was taken for a server's limit

- **Showed.** On busy cores a new cluster made almost no guess for minutes, and `stats` blamed the server.
- **Cause.** Open calls are the rate times the latency, so whatever slows calls also raises the load, and `LatencyKnee` finds a bend. The window then kept out the calls that could refute it. And each new call was compared with means that still held the slow ones, which proved the bend again for 60 rounds.
- **A second cause, at large loads.** One overdue call that failed marked its server for two minutes as one that drops calls, where guesses never pass a bend. Among thousands of calls a second, there is always such a call.
- **Fix.** `BendTrial`: each call that just passes a bend weakens it and those means, so only a bend that such calls bear out lasts. One that comes back beyond doubt lasts four times as long. Ending the mark after ten answered overdue calls was left out of 0.4: `DroppingServerTest` then had a write in doubt. [Another rule](../proving-room-sooner.md#a-bend-that-nothing-could-refute) ends it now.
- **Tests.** `FoundLimitTest.aSlowStartIsNotTakenForALimit` let in 8% to 17% of its guesses before, on six seeds, and over 90% after. `DroppedCallsTest` has the second cause.

## What was tried

A throwaway harness drove one gate and its ledger, with the four read tools of the benchmarks, and offered a guess for every two confirmed calls.
A cell is the share of guesses that were let in from 60 to 240 s, as the mean of 12 seeds at 170 confirmed calls a second / of 6 at 4,000.
The last column is the price: how long confirmed calls of 2.3 s queue at a server that really has only 1.2 times their load in slots.

| Design | Calls get 0.2 s longer as the load rises | 1.5 s longer from 40 to 55 s | Up to 3 s longer in the first minute | Queueing, ms |
| --- | --- | --- | --- | --- |
| Before | | 0.51 / 0.44 | 0.43 / 0.35 | 64 / 1 |
| The second cause mended, as in all rows below | 1.00 / 0.23 | 0.54 / 0.73 | 0.43 / 0.64 | 65 / 37 |
| A bend fades over 400 calls | 1.00 / 0.99 | 0.69 / 0.77 | 0.53 / 0.72 | 112 / 95 |
| Over 150 | 1.00 / 0.99 | 0.76 / 0.79 | 0.59 / 0.74 | 161 / 179 |
| Over 150, doubled whenever it is seen again | 0.99 / 0.59 | 0.61 / 0.73 | 0.52 / 0.67 | 82 / 72 |
| The same, and the means fade too | 0.99 / 0.87 | 0.67 / 0.76 | 0.70 / 0.69 | 83 / 82 |
| **Both over 100, times four when it is back beyond doubt** | 1.00 / 1.00 | 0.83 / 0.82 | 0.85 / 0.84 | 102 / 82 |
| The same over 50 | 1.00 / 1.00 | 0.86 / 0.82 | 0.88 / 0.88 | 78 / 63 |

The last was worse at small servers: the worst median of `lab sweep --runs 60` was 1.33 times `parallel`'s, against 1.22 for the design that we kept and 1.17 before.
A lower cap on all evidence lost guesses on calm days. Letting guesses in on trial where the load is too steady to tell anything changed almost nothing.

## What is left

With few calls, it still takes minutes: at 20 a second, the two middle columns went from 0.27 and 0.34 to 0.60 and 0.52.
A server that becomes twice as slow and stays so looks like one long queue, and got no guess in these three minutes. [Server windows](../server-windows.md) chose that side.
We never saw the first run's state, and one real run with traces did not repeat it. So these are causes of that symptom, and maybe not all.
