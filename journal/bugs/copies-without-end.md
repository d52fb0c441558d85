# Faults that follow each other lengthen a failing read's retries

**Narrowed.** What is left costs only time. Found by [the final check](../final-check-0.4.md#finds).

- **Showed.** An optional read at a tool that kept answering 429 and 503 took 394 s, not 15 s, while a fault came about every 30 s.
- **Cause.** An attempt that is lost with its worker can run for one `timeout`, so no refusal in that time is charged. A new leader supposes such an attempt if a worker has been lost, if no node is old enough to know, or if workers link to only some nodes. Each such fault begins the time anew.
- **Mend.** An attempt that got no connection is charged at once, and no shard is asked about it: a tool refuses a copy only once it has seen the request. With a leader and a worker lost every 4 s, a read at a tool that is down now fails within 25 s. Before, it was still going after 164 s. Time-outs were charged already.
- **Left.** A tool that answers. It may have come back just in time to take each lost attempt, and be refusing the next as a copy of that. The leader sees the same replies either way, and in that history the serial run pages.
- **Tests.** `CopiesAcrossShardsTest.butNoCopyCanHaveRefusedAConnection` and the three after it, of which the last is marked. The simulator's rule for `retry_for` no longer excuses a refused connection, but 8,000 seeds pass it without the mend too.

| Not chosen | Why |
| --- | --- |
| Give back at most one `timeout` in all | The second lost copy then fails the step, and its page is lost. |
| Charge a refusal that repeats one from a time with no copy | Tools answer a copy with the same 503 as an outage. |
| Log each attempt before it leaves | Every read would wait for the log, and an attempt that really was lost would still count. |
| Log the workers that each leader has used | It would spare the case in which all coordinators restart and no worker is lost, but bound nothing. It needs a fact in every shard for each worker that comes or goes. |

A server that stops listening while it works on one call refuses connections for any other, copy or not. That is [a full server](KN6.md), and has its own minute.
