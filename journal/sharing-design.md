# How workflows share a read

Thirty alerts for one outage sent 144 queries, of which 38 differed, and in a storm guessing gained nothing because the tools were full. Only fewer
calls shorten a queue. [The measurements](shared-reads.md) say what sharing bought. This page says why it is built as it is.

## Who calls

| Option | Verdict |
| --- | --- |
| Each coordinator shares among its own shards (`14b84f15`) | Built and measured. It needs no mail, but its gain falls as the cluster grows. |
| Each coordinator announces its calls to all | Not built. Workflows that share one reply all want the next query in the same millisecond, so the race that this allows would be the common case. |
| One node makes every call of a query, for all | Not built. The call would then need a permit, a lease, an allowance and a successor of its own, beside those of a shard's leader. |
| A keeper for each query says who calls, and relays the reply (`18ce84de`) | Kept. A shared call is an ordinary attempt of an ordinary workflow, and the keeper only gives advice. |

A hot query must not overload its keeper, so a node speaks for all its reads. In `NodeSharingTest`, 3,000 reads on three nodes cost one call and fewer than
twelve messages. Reads that each follow a write of their own can use no earlier call, so they would still reach the keeper one by one. It therefore lets 20 ms pass between two calls of a query, and they gather.

At a full tool, our first idea was that the first read queues and the others wait for it. Then a severe incident would wait behind a mild one, or behind a guess.
Instead each read queues in its own name. The first to get a place calls, and the rest leave the queue.

## What came first

A read that follows a write may use only a call that was sent after it. Clocks may be 400 ms apart, and a write often takes less.

- Accepting only calls that the keeper cleared after it heard the question is safe, but then nothing after a write could ever reuse a reply.
- Comparing ages avoids absolute times, but still trusts two clocks' rates, also across a suspended machine.
- We chose a vector clock. A leader takes a number when a barrier commits, and a call carries the numbers that its owner had heard of. A number that is taken late only rules out
  more calls. So a new leader, which knows nothing of the old one's numbers, simply takes a new one, and nothing is logged.

`model/share.pml` checks this, and fails if a restarted node's numbers are trusted, if a new leader takes none, or if one is taken before the write commits.
Each call carries one entry for each coordinator that has passed a barrier. We have not measured that beyond twelve.

Ages, for `share_for` and `fresh_for`, are translated by the offset that the peer's last mail proves. A delay only makes a call look older. A flat allowance of 400 ms was simpler, but `share_for: 0s` would then share no quick call between nodes.

## Waiting for another's call

Two promises pull against each other. A workflow must not fail on another's failure, so it needs a whole attempt of its own. And it must not wait past its own limits, which are `retry_for` plus one `timeout`.
Both hold only if all its waiting for others fits in `retry_for`. The price is that a step with `retry_for: 0s` joins no open call.

After a failure, one of the waiting reads calls for the rest. If that went on, a query that always fails would be tried by a hundred workflows in a row. So after two, each goes alone, as it would with no sharing.

## Wrong guesses and faults

- We expected that hedging a call for its whole crowd (`c47d7bc3`) would shorten a burst by some seconds. In the lab at 2% of peak, seed 1, it took `storm-moment` from 11.38 / 26.05 s to 11.07 / 25.79 s at p50 / p99, and
  `incident-moment` from 6.40 / 15.99 s to 6.26 / 15.90 s, for 2% more calls. On `stalls` at 1%, p99 went from 18.8 to 18.2 s. That is little. It stays because a stalled call whose own workflow has been refuted would otherwise be hedged by nobody.
- The simulator's hostile planner stalled a workflow for ever: its guess replaced what a confirmed read had pending at the keeper. A read that is sure now ignores guesses.
- The simulator also sent a guess after guessing was switched off, because the guess had waited for its keeper meanwhile. It now looks at the switch again.
- Two seeds in 100,000 spun for ever. Reads that were short of memory got room, lost it while they waited for leave to call, and began again. A read that has once stood by now calls without leave.
- On a cold cluster, a cancelled workflow's job was never cancelled. A keeper that had not heard of the call gave no answer when asked whether anyone wanted it. It now says that nobody does.
- Our first planted bug, which let a read join an open call from before its write, changed no outcome. The requirement is checked again when the reply arrives.
