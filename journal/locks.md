# A runbook's lock

## The problem

A review started two bad renewals of one certificate at once. Each "rolled back" to the other's.

## The design

A lock's line lives in the shard that its key hashes to (`LockLine`), and hears from workflows' shards (`LockBids`) by `ShardMail`. A workflow that has won a lock keeps it until its end is
committed, and nothing else frees it. So an award is true for as long as its workflow lives, and any message may come late or twice.

| Question | Options, by reasoning | Chosen |
| --- | --- | --- |
| Where is the line? | Only in the leader's memory, as for a shared key: a new leader would lose the order. One record: each join would log all 10,000. | A row for each ticket |
| What orders it? | Submission times: two clocks may differ by 0.4 s, and a late wish could find the lock gone to a later one. | Arrival. A submission is answered only once it has its place, so one that is sent after that answer comes after it. |
| How is nobody skipped for a holder that has ended? | Show no end until the line has heard of it: every end would wait for another shard, and so would lists. | The line first asks the holder, once for all who have come since its last question. |
| When is a waiter shown as `waiting`? | At once: a run that follows another's end by a millisecond would show `waiting`, and end its client's long poll. | After the same question |
| May reads start before the win is committed? | A later leader could then take an old "busy", and skip a workflow that had made calls. | No |

The price is that a submission with a lock needs up to three shards: its own, the line's and the holder's. While one is down it gets 503, though its workflow may exist.

## Rulings

| It meets | Ruling |
| --- | --- |
| A cancel, a deadline | A waiter ends at once, and its notice leaves without the lock. A holder keeps it until its writes are settled and its undoing is over. |
| A hold, an approval, a doubt, a pool with no worker | The holder keeps it. |
| A step's times | `retry_for`, a poll's `for` and the wait for a shared key begin when it is won. `deadline` and `workflow.started_at` stay with the submission. |
| A resume | It joins the back of the line, even with `skip`. Should it have inherited writes to undo, it waits for the lock first. |
| A shared key | A waiter has claimed none, so the two cannot deadlock. |
| A shared read | Only a call from after the win, by the milestone that a resume uses. |
| `together`, `at_once`, `for_each` | Nothing new. `on_doubt: continue` is refused on a member too. |
| A dry run | It takes none, but a key that cannot be evaluated is refused all the same. |
| A restore | A backup pauses this mail on all shards before it copies any, so its copies agree: no two show a holder of one lock. Holders and lines go on. Each new leader asks its holders, which frees the locks of those that had ended. |
| Growth | Tickets move with their lock's key. Every shard then begins a new term, and all ask again. |
| History's expiry | An award for a workflow that nobody knows is answered like one for a workflow that has ended. |
| A workflow that is set aside | It keeps its place, and the lock once it has won. It is not skipped until a leader can run it. |
| `recover --accept-loss` | A line may forget its holder. That asks again, but another may be first. It is a stated limit. |
| An upgrade | The field gets 503 until format 4. |

## Measured

Three coordinators with 24 shards and two workers on 10 quiet cores, after 4,800 workflows. The runbook is one read that takes no time, and the client uses plain HTTP.
A handover runs from the holder's reply to the next one's call. The first four rows were run three times, and the others once.

| | p50, ms | p99, ms |
| --- | --- | --- |
| A whole workflow with no lock | 9.1, 9.7, 8.5 | 52, 45, 12 |
| With a lock that is free | 16.2, 18.6, 19.3 | 38, 96, 100 |
| Joining as the only waiter | 45.5, 45.9, 45.7 | 90, 91, 91 |
| A handover to that one | 23.3, 23.4, 23.2 | 50, 48, 48 |
| Joining behind 9,900 or more | 32.7 | 191 |
| The first 1,000 handovers with 10,000 in line | 28.0 | 84 |

With half of them gone a handover took 28.1 ms, so the length is not what costs. A handover is three commits in a row: the end, the award and the win. 32 clients took 64 s to join 9,900, since a busy shard lingers for each round.
A waiter has since been spared one of those rounds, which was not timed again. We stopped the run after 4,977 handovers.

## Tested

`lock.pml` has 383,000 states and seven flaws. The simulator found no fault in the lock. `RenewalTest` starts one good and two bad renewals at once on a real nginx, and kills a coordinator and the worker meanwhile.

| Fault run | Waited, skipped | Result |
| --- | --- | --- |
| Seed 40001, on overloaded cores | 116, 31 | **Failed.** 18 were gaps in the new rules: a deadline inside a group, and a plain cancel in a failure's undoing. Two doubts of other runbooks are left, from a worker whose handshake timed out while the tools were starved too. |
| Seed 40002, growing from 3 shards to 48 | 290, 94 | **Failed** once, on a wrong rule; see changed-tests.md. The same record passes the mended one. |
