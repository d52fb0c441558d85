# Fence a write with the worker's clock, not with terms

## The problem

A release can reach a worker late or twice, from a leader that has been deposed. The worker must
never send an attempt twice, or after it has said "never saw it", and cannot remember every attempt
for ever.

## Options

| Option | Outcome |
| --- | --- |
| Each worker keeps, for each shard, the highest term and a floor of settled intents | Not built. One write in doubt would pin the floor, and a deadline is needed anyway, for the deduplication window. |
| A deadline on the leader's wall clock | Not built. A clock that jumps back would make an old release look new. |
| A deadline on the worker's own monotonic clock, taken from its last heartbeat | Built. A worker remembers an attempt until its deadline has passed and its outcome is committed. No clocks are compared across machines, and a stale heartbeat only makes the deadline earlier. |

## What it costs

After a worker has forgotten an attempt, it answers a late inquiry with a false "not sent". That is
safe only because the leader counts just the first report of an attempt, and acknowledges it only
once it is committed. Both conditions are in `model/write.pml`, and removing either
(`BUG_SECOND_REPORT`, `BUG_EARLY_ACK`) makes the checker find a doubled write.

A new leader could simply repeat the release, since that is idempotent. It inquires instead, so that
nothing is sent on its behalf after a cancel has been answered.

## Deciding that a worker is silent

A time-out was the first idea. But a leader that is paused for five seconds would wake, see that time
has passed, and put every open write in doubt before reading the answers in its socket. It counts
unanswered questions instead: ten, half a second apart.
