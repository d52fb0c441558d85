# KB6. Early reads filled a server that had never been seen full

- **Showed.** On real processes, 100 early reads of 1 s queued at an undeclared server with four threads. Another workflow's write, with a `timeout` of 10 s, went in doubt behind them. In `serial` mode it took 0.4 s.
  At a server that answers 503 instead, a read with `retry_for: 0s` failed if the 503 came before its node's first view of that server.
- **Cause.** Early reads pass the window until the server is seen full, and no write waited for them. A failure was judged at once, by a view that might not exist.
- **Fix, for the read.** `UnjudgedCalls` judges each needed call by the views of the next 200 ms, also after it has failed. A read's last failure waits for that. This replaces the rule for calls that left with no view and were still open.
- **Fix, for the write.** It waits while `QueuedEarlyReads` may be ahead of it, and the load is at least what the server has answered in its usual time. A write with a deadline waits for nothing, so early reads keep to the window at its server.
- **Tests.** `EarlyReadsAtAServerTest`, and `EarlyReadsTest.aFailureBeforeTheFirstViewOfItsServerWaitsToHearIfTheyFilledIt`. On real processes the write now waits 20 s and is applied, and the three reads get their replies.

## Two histories that look alike

A hundred early reads leave for a new server. Two seconds later a write is due there, and none of them has been answered.

| | The server | Right |
| --- | --- | --- |
| One | Has room, and takes 4 s for each read. | Send the write. |
| The other | Has four threads, and takes 4 s for each read. The write would queue for 98 s. | Hold the write. |

So whatever protects the write in the second history delays it in the first. But one reply can tell them apart: a server that answers a later call has taken up the earlier ones, and had a place to spare.
At a busy server such replies come all the time, so a write need wait only for the early reads that none has overtaken.

## Designs tried

*Late* counts the writes that queued for 10 s or more, of 760 at the real gate in virtual time: 1, 4 or 16 threads; 10 to 100 reads of 1 to 20 s; a write 0.3 to 12 s later, on the same node or another; and five histories of the server, from none to an equal burst.
The waits are p50/p99 in seconds from a cold start, in `parallel` mode with seed 7, by [the same method](../extra-calls.md#at-a-server-that-declares-nothing). Commits 522765ba and 6a23a203 have the designs, behind the property `writes`.

| Until the server is seen full, a write waits for | Late | `incident` | `remedy` | `storm`, limits declared |
| --- | --- | --- | --- | --- |
| No early read | 211 | 12.4/24.4 | 11.8/31.1 | 21.8/44.0 |
| All, as for guesses (measured earlier) | 183 | 12.9/26.0 | 13.1/33.2 | 26.1/47.3 |
| The same, at tools that declare no limit | 183 | 12.7/25.9 | 13.0/33.0 | 21.8/44.0 |
| Those not overtaken, above the proved load | 176 | 12.7/24.3 | 12.5/31.1 | 23.3/44.4 |
| Those, at any load | 0 | 14.5/26.8 | 14.3/32.0 | 23.8/50.4 |
| Those, if they alone are as many as it has answered in its usual time | 18 | 12.4/24.6 | 11.8/31.1 | 21.8/44.0 |
| Those, if all open calls are as many | 18 | 13.0/25.7 | 13.0/31.1 | 23.5/44.6 |
| The same, or if four are overdue, but never under four calls | 22 | 13.0/25.7 | 13.0/31.1 | 23.5/44.6 |
| **The same, and under four too once it has begun to wait** | 2 | 13.0/25.7 | 13.0/31.1 | 23.5/44.6 |

Counting the reads alone costs nothing, but lets three overtaken reads and one queued read hold four threads for 20 s. So all calls count, for 5% to 10% of a cold median.
With guesses, seeds 7 and 8, the medians rose by 3% to 5% on `incident`, 6% to 8% on `remedy` and 1% to 6% on `storm`, which is 0.98 and 1.04 times `parallel`'s.

The floor of four is the first window. Without it, a new runbook's write would wait for the one read that `affects` lets pass it.

## Wrong guesses

- We took "writes wait for them, as for guesses" for safe, since the one marked test passed. A server that queues answers everything in the end, so its proved load rises to meet the write. Only latency shows room.
- With the floor alone, a waiting write left as soon as three reads remained, which is 12 s at one thread.

## What is left

[The promises](../../docs/known-issues.md#what-forkline-cannot-tell-apart) list these.

- A server with fewer than four places, and up to three slow early reads.
- The two late writes: a burst of quick reads had taught a size of 100 at one thread, and the write came 0.3 s after a slow burst, before any read was overdue.
- A write with a deadline, behind early reads within the window, or those of another namespace.
- Reasoned, not run: a gateway whose quick path overtakes reads that queue for the write's own threads.
