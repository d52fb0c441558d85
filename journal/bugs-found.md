# Bugs that testing found

Each is fixed unless it says otherwise. Seed numbers hold only at the commit before the fix.

## By the simulator

The leader and the desk had passed 56 story tests. Each of their bugs now has one of its own. The last five concern tools' limits.

| Bug | Harm | The check that fired | How often |
| --- | --- | --- | --- |
| A resolve names a step and an attempt, but one step can have several writes in doubt in turn: its items, or a shared key's successive holders. Each began at attempt 1, so a repeated resolve settled the next one. A step now counts on across them. | A wrong output committed, or a page sent twice | A write's output is its own | 4 in 40,000 seeds |
| After late attempts, a write's deadline doubled past its tool's `deduplicates`. A paused worker woke, still in time, after the resend was applied and forgotten. | A second effect | A write takes effect once | 1 in 40,000 |
| A doubled order made a forgotten read again under the same name. A new leader adopted the second, and a late report of the first arrived. | A stale result committed as fresh | A read is fresh at its turn | 1 in 300,000 |
| A late success settled a write while its resend's intent was in the same batch. The intent was never logged, and the resend left anyway. | A write without a replicated intent | A write leaves after its intent | 13 in 40,000 |
| A cancel did nothing once the deadline had passed. | The workflow failed, and sent its notice after the cancel was answered | No write after a cancel | 151 in 40,000 |
| A write that was resolved while its sender was silent kept its permit when the leader resigned. | A tool's slot lost until restart | Counts return to zero | 1,026 in 40,000 |
| A read that was backing off kept a granted permit. If its tool was redefined meanwhile, nothing came back for it. | With `max_concurrency: 1`, the tool was blocked for good | Everything finishes | Under 18 in 20,000 |
| A worker repeated an outcome only to leaders that had spoken to it. | It kept the outcome for ever, and could not finish draining | Counts return to zero | 100 in 40,000 |
| A new keeper of a tool's limit that heard of no earlier lease took itself for the first. After a restart it granted the whole limit while another shard's calls were open. | `max_concurrency` exceeded for a moment | A tool has no more calls open than it declares | 3 in 60,000 |
| A deposed leader that did not know it still counted in the guard ([leases](leases.md) has the fix, and what is left). Its stale seat made a ledger believe that every open call is counted (seeds 260329, 473892 and 848820 at f514d9c), or its old ledger granted its own node a slot that has moved on (54897). | The same | The same | 4 in 1,000,000 |
| A leader with no worker links and no live workflow said that it counted every earlier call (665530, 840123). Now only a shard's first leader does. | The same | The same | 2 in 1,000,000 |
| A permit that was granted while a new leader waited for a late worker was kept, though no plan wanted the call any more (762001, 873617, 997965 at 8f3d915). The fix for the row above had made that wait possible. | A tool with one slot was blocked for good | Everything finishes | 3 in 1,000,000 |
| A new ledger had not yet heard from its own node, and took a deposed leader of its own shard for the newest (206513 at 8f3d915). | `max_concurrency` exceeded for a moment | A tool has no more calls open than it declares | 1 in 1,000,000 |
| A leader whose clock was ahead ended a deadline early, and freed a shared key early. The checks had forgiven both ([clocks](clocks.md)). | A second effect just inside a key's window | A shared key takes effect once in its window | Within the first 200 seeds |
| Nothing remembered the reads of a worker that was lost together with its leaders ([leases](leases.md)). The check had left out seeds that crash a coordinator. | `max_concurrency` exceeded for up to a time-out | A tool has no more calls open than it declares | 4 in 2,000, with the fix taken out |

## By other tests

| Bug | Found by |
| --- | --- |
| A recovering replica held the highest term that it had heard of only in memory, so a term could be led twice. | `model/recovery.pml` |
| Repeating the operator's order to resume raised the term each time, and starved the election. | The coordinator's membership test |
| Group 0 could not start, since Ratis reserves its id. | The first end-to-end run |
| A state machine could use its log before the replica was built. | A run with an unrelated bug planted |
| Closing a replica could deadlock inside Ratis, whose log joins its eviction thread while holding the lock that the thread waits for. We stop that thread first. A close that Ratis begins by itself could still meet it, until [S9](bugs/S9.md). | `BackupTest` hung, and so did a control in `bin/check-planted` |
| A newcomer whose seeds lacked the metadata leader never joined. | Growing a cluster of real processes |
| A cold node stalled submissions for 3 s on its return. | A fault probe |
| An approval or a resolve took effect, and was answered 409. | `forkline faults` |
| A long poll answered `running` before its wait was over. | `forkline faults` |
| A starved worker sent a write just before its time-out, which made a needless doubt. | `forkline faults` |
| A paused worker woke and made reads whose slots had been given away: 7 calls on a limit of 5. The cause was inferred from the record. | `forkline faults` |
| In serial mode, a read left after a doubt that its leader never committed. The record was lost, so the cause was inferred, and then shown by a story. | `forkline faults` |
| A shared key outlasted its window when its receipt was delayed by an election. | `forkline faults`, on separate machines |
| A wait ended 10 ms early when its shard moved to a node whose clock was ahead. | `forkline faults`, on separate machines |
| Half a surrogate pair in a tool's URL got 500. | The API fuzzer, the first time that it ran with seed 1 |
| A leader that kept its quorum across a one-way cut, but heard no worker, put its open writes in doubt. It now asks its peers whether they hear any. | The last independent `forkline faults` run |
| A write was retried 14 ms before its `Retry-After` was over, by a new leader whose clock was ahead. | The one-hour fault run |
| `up` returned while leaders were still moving. That is the likely reason why a read with a `fresh_for` of 100 ms was once made twice. | The contract tests |
| An approval that came just after the deadline, and before its alarm, got 200 and was dropped. | `forkline faults`, once it had deadlines |
| A closed host kept its replication port until its accepting thread woke, so a restart in the same process could fail. | `RandomFaultsTest`, on a busy machine |
| A closed network could keep its port and its links: Netty skips closing them if a thread is stopped in the middle of a task. We first took it for a clash of ports, but the peer had found the link silent. | `NetworkTest`, once; it now forces that race |
| With `FORKLINE_CA` set, the first command after an install was silent for 87 s: the run that records its classes tried TLS on a plain stand-in. | Installing on separate machines |
| A founder with a damaged `founding` file exited at every start. After a power cut, every shard then waited for it. | `forkline faults --disks` |
| `SyncTest` once missed the planted bug that acknowledges before the sync: on a quiet disk, every background sync ended in time. It now also looks at which thread syncs. | `bin/check-planted` |
| A held runbook took a shared key, and so stopped the page of a runbook that was not held. Handing the key back was only reasoned about: a late copy of the grant could then send twice. | An independent check of holds |
| A backup's shards could disagree on a shared key, so a restored cluster sent its write again. | An independent check of restores; `BackupOfKeysTest` found the opposite order |
| A deleted runbook or tool could not be held, though its workflows still wrote. | An independent check of holds |
| At a small tool that queues, guesses pushed every call past its time-out, and the guard took that for normal. Workflows failed. [One case is left](finding-limits.md#small-tools-which-no-benchmark-had). | `forkline lab`, on new workloads |
| The API's loop was starved of CPU, and took connections oldest first. Impatient clients kept an overloaded cluster down. | Overloading a small cluster |
| Reads kept a tool's last files, while writes waited unread on new connections: 1,352 doubts for 5 lost replies. | `forkline bench`, started cold |
| The benchmark needed a new connection to a tool server that was out of files, and counted each failure as two mismatches. | Starving the same run |
| The benchmark audited doubts last, and stopped at a 410, so 3,100 workflows went unaudited. | The hour at peak |
| A leader pinned a snapshot for a dead follower, and it outstayed its successor. The cause was read from the code. | A control of `bin/check-planted` |
| **Not fixed.** After a power cut of every coordinator, workers dropped their links to two of them for 4 to 8 s. We suspect an old list of members, sent while the metadata replays. | `forkline faults`, on separate machines |
| A first submission got 200 instead of 201 when its leader changed. | The contract tests |
| The slot of a call that was handed to a new leader was used again: 5 calls on a limit of 4. | The guard's random lease test |
| The guard never polled a restarted node, let random 429s choke a tool, took a cold start for a queue, and took steady or sudden overload for normal. | The guard's stories |
| The predictor stored chance matches as echoes, and undercounted hedges. | `forkline lab` |
| Half a surrogate pair in a reply made gossip, and the codec, throw. | `oddValueCostsAtMostItsGuess` |
| One live value pinned each blob file. After that fix, rounding made expiry free nothing and drop nearly all history. | `ExpiryTest` |
| A long poll whose client hung up stayed parked in the leader until its wait ended. | `WorkflowsTest` |
| A release of a hold, retried late, could lift a later hold. | Writing `CatalogStateTest` |
| Nested repetitions in a regular expression filled the heap. The first fix missed constant patterns. | Trying costly expressions, then that fix's test |
| `down` reported success while nodes ran on: it did not see another user's processes, and did not look again after killing. | Running it as `nobody` |
| A workflow whose tool was unreachable showed only `running`, and the console said that there was nothing to do. | Following the README with no tools running |
| An integer over 64 bits made its whole object unreadable. | `ExpressionsTest` |
| Workflows that shared a key showed the sender's arguments in their doubt, before any step of theirs held those values. They now name the sender only. | `forkline faults` |
| A worker that dialled thousands of connections at a stretch missed its heartbeats. Its reads restarted on the other workers, which then did the same. | `bench overhead`, started cold at 15,000 steps a second |
| A leader that heard no worker kept its shards, which stood still. | Reading the code; now `DeafCoordinatorTest` |
| Refused clients all came back each second, and refusing them took two thirds of the capacity. | Overloading a small cluster |
| A client waited 10 s on a paused coordinator, and 5 s on one that was cut off. | Faults on separate machines |

## By reading the code against its libraries

An exception ends a leader, and a cause that is in the log, or that a tool gives again, ends the next one too.
So the question was what a reply can make a library do. Each answer got a test that failed before its fix.

| Cause | What it did |
| --- | --- |
| Jackson skips over a string that holds half a surrogate pair as bytes, but fails when it reads it. | The reply passed the worker's check, and reading it threw. The leader takes that kind of exception for a bad disk, and resigns. |
| Jackson writes a key that holds half a surrogate pair, but cannot read it. | The same, for a key that an expression computed. |
| A `for_each` output, or a dry run's report, is one level deeper than the value in it. | A reply of the greatest allowed depth threw in the leader. |
| RE2/J recurses over a pattern without a bound. | A pattern taken from a reply overflowed the stack. |
| RE2/J 1.8 walks through a letter's cases with the JDK's tables and its own, which differ on U+1C80 to U+1C88. | `(?i)[\x{80}-\x{ffff}]` never finished compiling. We found the nine by walking every code point. |
| `regex.extractAll` searches again after each match, and `a*b\|a` reads to the end of the text every time. | 20,000 characters held the thread for 5.9 s. |
| CEL's `duration()` slows down sharply on a long text. | A text of 1 MB held the thread for over 6 s, where we stopped it. |
| A batch could end only between events, and one event (a released hold, a failover) can move every write of a shard. A program's tools were not counted. | Five large writes made one batch. Seventeen would pass the log's 64 MiB, which makes each leader resign in turn (reasoned, not run). A batch may now end after any chore; with batches cut at 300 bytes, 6,000 seeds passed. |

A second reading held the code against the source of Ratis, RocksDB, Netty, Vert.x and MCP's SDKs. [libraries.md](libraries.md) has the whole table.

| Cause | What it did |
| --- | --- |
| MCP servers answer -32602 also after the tool has run. | An applied write failed, and freed its key. |
| The kernel goes on sending after a socket is closed. | A write could arrive after its sender was reported to have stopped. |
| Ratis does not sync the name of its vote file. | A power cut could take back a term that recovery relied on. |
| A restore put the catalog in one log entry. | A backup with over 64 MiB of definitions gave a cluster that never started. |
| A wiped founder replays a log that begins with it alone. | After a crash at that point it could elect itself. |
| Definitions and tokens were acknowledged while the metadata had one replica. | The loss of one disk lost them. |
| A leader's exception halted its node. | One bad workflow in a log, or one bad proposal, would have stopped every coordinator in turn. |
| Programs were never dropped from a store. | Each version of each runbook stayed for good. |

## Second round: what the checks found in new code

| Fault | Found by | Cure |
| --- | --- | --- |
| A restarted coordinator answered a routed alert with 200 and `no_route`, 144 times in one run. The first release read its catalog that way on purpose, so that an alert need not wait for an election. | A checker written from the documents | 503 unless the catalog is current. A lease outlasts an election anyway. |
| An outage lengthened a shared key's window: a key of 5 s swallowed five pages 31 to 34 s after its write. | The same checker | The worker says how old its outcome is. A bound worked out from the send time needed no new field, but a suspended worker would then have freed a key early. |
| A new coordinator dropped an old one's leases, because a list's element type had changed. | The same checker, in the logs | `ShapesTest` compares types too, and a fault run fails on a dropped message. |
| A founder that stopped cleanly, and came back with its first disk, led alone. Only one of three readers knew the reply that carries a farewell. | A second reader of the change | One interface for both replies. |
| After a restore, a repeated resolve about one item of a `for_each` sent the next item's write. | Simulator seed 7706 | A doubt that is carried on from keeps its number. |
| A write that its step had given up on was forgotten while still at its tool, so a new leader passed `max_concurrency`. | Seed 29636 | It stays in the log while it holds a place. |
| A paused leader took its own pause for a step's time-out, and doubted a write that took 38 ms. | Seeds 74160, 94093 and 98803, once the oracle stopped excusing every write with a time-out of its own | The time-out runs between two answers of the worker. |

Runs of 2,000 to 40,000 seeds had passed before each of the last three was found.

## Four seeds in a million

These failed among 1,001,000 new seeds at `003819a4`, and are not mended. `forkline sim --replay SEED` shows each at that commit. No write was repeated, and no output was wrong.

| Seed | What broke | What we saw |
| --- | --- | --- |
| 6620355 | `max_concurrency`, by one write | A node that had just won one shard still believed that it led the other, whose real leader had a write open. It probably counted itself as the whole cluster before a worker told it of the newer term. |
| 6139392 | The same | A paused worker woke and sent a write that a leader of two terms before had released. Not traced further. |
| 6267269 | A server's declared limit, by one write | A paused worker woke after a change of leader. Not traced further. |
| 5742069 | A read failed on a real 429, about 0.2 s before its `retry_for` of 1 s was over | It had a `timeout` of its own and a shared tool, and its order reached the worker 0.76 s late. Not traced further. |

An outside checker also found that a quota's `max_live` is passed while shards change leader, by up to 11 of 60 after a restart of every node. A shard with no leader counts as empty.
Counts should be kept for each shard, and outlive its leader. That is not built.
