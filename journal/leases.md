# Sharing a tool's limit

`max_concurrency` and `max_rate` hold for the whole cluster. There can be 24 coordinators and one slot, a call must not
cost a round trip, and a coordinator can die with calls still open at the tool.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
| --- | --- |
| Divide the limit evenly | A limit of 20 has no share for 4 of 24 coordinators, and a limit of 1 cannot be divided. |
| Ask one node for each call | A guess must start now or never, and every call would stop during that node's election. |
| Log leases in the keeper's shard | Leases move many times a second under load. Each move would cost a round of replication. |
| Leases that the keeper learns again from their holders | Chosen. |

The keeper counts each node at the most that it could hold, whichever messages have arrived. A slot is given to one node
only after another has said that it is free. When there are too few, what does not divide goes to the node with the oldest
waiting workflow. That one rule makes a limit of 1 work in order.

A token is leased the same way, and takes up room in its bucket until it is reported spent. Every node is told when each
bucket will be full, so the next keeper does not begin with a full one, or with an empty one: a page limited to one an hour
would be wrong either way.

## A dead coordinator's share

The safe answer is to freeze it for a lease and a time-out, 47 s by default, while the survivors carry more load on less of
the limit. But only a shard's leader starts calls, and a new leader asks the workers what is open. So once the newest leader
of every shard has reported, no other node can matter, and the keeper needs no list of members at all. That took two changes
outside the guard: workers refuse a deposed leader's reads, and they report open reads that no step wants.

## Measured

Three coordinators and two workers as processes, on a busy machine, counted at a tool that sleeps. One run each. "Used" is
the tool's busy time over the limit, from the first call to the last workflow's end. The last two rows compare a share
that stays frozen (995c868) with its early return (7ac5c1e). The others are from the first of those.

| Limit | Load | Most open | Used | From the first submission to its call |
| --- | --- | --- | --- | --- |
| 1 | 40 reads of 100 ms | 1 | 88% | 68 ms |
| 1 | 40 writes of 100 ms | 1 | 80% | 133 ms |
| 20 | 400 reads of 400 ms | 20 | 91% | 69 ms |
| 10 a second, burst 1 | 50 reads | | 9.8 a second | 32 ms |
| 20, one coordinator paused for 5 s | 200 reads of 1.5 s | 20 in both | 66%, then 87% | |
| 20, one coordinator killed | 200 reads of 1.5 s | 20 in both | 70%, then 90% | |

At 20 a second with a burst of 5, the tool's own bucket went 0.11 of a token below empty: 5 ms of jitter on the way there.

A write holds its slot while its intent is replicated, since it may leave the moment that is done. On a machine with seven
times more runnable threads than cores, `outage` with declared limits fell far behind even in `parallel` (p50 73 s, against
27 s undeclared), with the wait before the first write. That fits slots of the 0.6 s `page` tool idling through slow commits,
but was not isolated. With the machine about half as loaded, the backlog was gone: p50 23 s.

## What went wrong

- A leader that hands a shard over keeps counting its open calls until the new leader does. The grant that told it to stop
  left it the slots, which it filled again: 5 open on a limit of 4. The first seed of the random test found it.
- A restarted node was never asked to report, because the ledger knew its name from its last life. Its old share stayed
  frozen. The test of calls that nobody adopts found it.
- "No node has had a lease, so this is the first ledger" is false when all of them have restarted. The simulator found it in
  about one seed of 15,000. Later terms now wait for the workers' answers.

## Late orders and deposed leaders

A fault run counted 7 calls at a limit of 5, just after a worker woke from 5.5 s of pause. The tool's time-out was 3 s. The
leader had given up the reads' slots after 5 s, and the worker then sent the orders that had lain in its socket. The
simulator had judged the limit only in seeds that harm no worker.

| Hole | Fix | Passed over (reasoned, not built) |
| --- | --- | --- |
| A late read | A deadline on the worker's clock, as a write has: 2 s, doubled after each miss. The slot is held until a time-out after it. Only for tools with declared limits. | Cutting the late call's time-out short: the tool goes on working after a hang-up. |
| A lease arrives after its node has lost every shard | A lease names the seats that the ledger knew of, and is void once none of them is left. | Dropping every lease after a pause: each long collection would stop all limited tools. |
| A deposed leader's seat hides its successor's calls | A worker tells each new leader the newest term of every shard, and the node drops seats that are older. | Holding a new leader's calls until the ledger knows of it: they would wait out the keeper's own election. |
| A leader seated before any worker never asked one, and froze limits for 32 s | It asks each as it connects, and counts itself done 2 s after the first. | Freezing for a time-out after every full restart. It alone would cover a worker that stays away, at 32 s for each `down` and `up`. |

Then we judged the limit under every fault. Of 9,563 seeds 30 failed, and all six that we opened could redefine the tool,
which the check did not allow for. Without such seeds, and with all four fixes, 1 of 15,000 failed: both coordinators had
died, and a worker was paused while one came back. A fault run of 9 paused workers and 11 restarts of everything kept the limit over 1,492 calls.

## Calls that nobody remembers

Reads are not logged, so a new leader learned of them only from the workers. It could not tell a worker that was away from one that
had never existed. We had written that down as a limit, but the promise has no such exception.

| Option | Cost |
| --- | --- |
| Freeze limited tools for a time-out after a restart (reasoned) | 32 s at every `down` and `up`, and at every crash of a lone coordinator. |
| Log the workers' names, and freeze only while one is missing (reasoned) | After a power cut, 5 open calls would stop a tool with 500 places. |
| Log every read before it is sent (reasoned) | A round of replication for each. |
| Log a bound: how many calls, on which workers, until when (kept) | A round of replication when a shard's count outgrows its bound, and one fact every 1.5 s. |

A successor holds one place for each call of the bound, and frees it when the call's worker answers or the time is up. The bound's end
also fences a deposed leader, which cannot renew it. The guard became simpler: it no longer tracks lost workers, or waits 2 s for them to dial.

The simulator now judges the limit in every seed that cannot redefine a tool. With the successor ignoring the bound (a planted bug),
4 of 2,000 seeds fail. With it, none of 500,000 did (`534ff62`). It also found that a guess could wait out a stalled log, and leave after guessing was switched off.

A fault run with four kills of every node kept the limit over 413 checked calls. The first version logged each tool's whole definition,
which a review showed could pass the size of a log entry.

The price is in small limits. When a coordinator and a worker die together, each of its shards holds its recent peak, which can add up to
more than that coordinator's share.

## A keeper believed a deposed leader

One simulator seed in 6,000 put two calls at a tool with a limit of one. A new keeper heard first from a node that still believed that it led the other shard, took every shard for covered,
and gave away the place that the real leader was using. The keeper's own node had already been told the newer term by a worker, but used that only to drop its own seats.
Now it counts against every node's.

## Rare tokens stay with the keeper

Five ways to lose a token of `max_rate` were found by reading, and closed. On two cores, `aWholeBurstNeedsNoWait` still failed in one of two runs of `bin/test` at
7556937: the seventh call of a burst of seven never left. In that run each coordinator gave its shards away at least once, so the keeper probably changed. A new keeper counts every
token that was handed out as spent until a node says otherwise, and a grant or a return that is lost in between says nothing. That errs on the tool's side, and costs one token's time.

A story in virtual time reproduced it: six calls within 2 s for a bucket of six, one change of keeper, and messages that take up to 50 ms. In 58 of 300 seeds a call never left.
The tokens were lost while they moved between nodes that had no use for them yet, since every node held a share of the bucket in advance. Worse, a node that died took its share with it,
so a page that is limited to one an hour could wait an hour for a token that nobody had spent.

| Option | Result |
| --- | --- |
| A running count of what each node has spent, so that no single message matters | Not built. The next keeper would need every node's count as of the same moment as the bucket's level, and a dead node's share would still be lost. |
| Lease tokens in advance only where they are cheap (one a second or more), or where a guess has asked in the last 10 s | 2 of 300 seeds lose one token, and a dead node takes none. Chosen. |

What remains is a token that is on its way to a waiting call at the moment that its keeper changes. Nobody can then tell whether the new keeper has counted it, and we err on the tool's side.
The price is a round trip to the keeper for each confirmed call at a slow bucket, and a second try, some milliseconds later, for the first guess.
