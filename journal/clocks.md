# Timers across clocks

A shard's log holds times, and its next leader reads them on another clock. The cluster clock keeps any two within 0.4 s.

## How we knew

Fault runs on separate machines showed a 200 ms `wait` that ended 10 ms early, and later a `Retry-After` 15 ms early. We
mended each where it showed. That was the wrong depth: approvals, deadlines, a tool's deduplication window and a shared key's
window all had the same flaw, and the last two can double a write. The simulator had skewed clocks all along, by up to 1 s, but
its checks forgave exactly that much. So it could never have told us.

## Options

| Option | Verdict |
| --- | --- |
| State the limit in the docs | What we had. A key could be freed 0.4 s early, against "a key is kept for its whole window". |
| Log durations, and restart them at each new leader | Reasoned only. Flapping leaders would hold a `wait` for ever. |
| Add the skew to every timer | Reasoned only. Each `wait` would be 0.4 s longer, to guard against a rare event. |
| Add it to timers that an earlier leader may have set | Chosen: `Context.endOf`. A deduplication window is shortened instead, since there late is the unsafe side. |

A shared key is timed by the sender's shard and judged by the key's, so there the clocks always differ. Sharing it for 0.4 s more would
swallow a page that is due. So a claim in that interval gets no answer, and is granted when it is repeated, a second later.

The simulator's checks now allow no skew on the early side. With the allowance taken out of the leader, seed 145 fails on a deadline
and seed 151 on a shared key. Both are planted bugs now.
