# KN16, KN17. Calls during a `Retry-After`, and other limits of promise 5

Found in [the third release's fault runs](../testing-the-third-release.md), and by the list of promises. These were judged by reading, and the runs were not repeated.

| What | Why it stays |
| --- | --- |
| A call arrives up to 0.6 s into a `Retry-After` | Every order is checked against the known pauses as it leaves. A hedge that has left crosses the refusal, and only the tool knows which came first. That fits the runs, which were all speculative, but their records do not prove it. |
| A `Retry-After` is lost with its worker | A worker that dies just before that reply and one that dies just after it are both silent. The pause may have any length, so no wait covers it. |
| A guess's or hedge's `Retry-After` is passed over | Only where the wait could change the result: in a poll, under a deadline, or over a minute past `retry_for`. The serial run never met that refusal, and its result comes first. |
| A frozen worker passes `max_concurrency`, or bunches calls at a `max_rate` | It can stop between its last look at the clock and its send, and so can the network. To wait for its word would let each dead worker keep its places for ever. |
| Guesses pass an undeclared limit once | Below it, a small server and a large one answer alike. Guesses that kept within the confirmed calls' peak would gain almost nothing under a steady load. See [KN6](KN6.md). |

KN16's other half, a pause that outlasted its tool's move, was a read that [slept through any mend](sleeping-through-a-mend.md). The pool is a part of the request that a pause is kept for.
