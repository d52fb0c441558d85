# Shards that grow

**Problem.** A shard has one leader, on one thread, and the count was fixed at the founding. By the figures of 467f7b0b, 24 shards stop near 7,700 workflows a second, and
the target is 17,000. A small cluster cannot just be founded with many, since each replica costs threads, rounds and idle CPU.

## Options

All but the last were only reasoned about.

| Design | Why not |
| --- | --- |
| Several leader threads in a shard | Still 24 leading nodes, and 24 logs. |
| New shards for new workflows, with a look-back | Each new id must first be fenced in its old shard, for as long as a doubt lasts. |
| Seal, and found the children from hard links of the parent's snapshot | No copy, and no knowledge of the store. But every group would start inside the pause, and each child would count, send and back up its parent's whole size. |
| **Copy, seal, switch** | Chosen. Raft is untouched, and one count is in use at a time. |

## The design

A shard is a hash modulo the count. With k times as many, each new shard has one parent.

| Stage in the metadata | What happens |
| --- | --- |
| Founding | The children are placed, and each member founds its replica, empty. No child moves until all have had a leader. |
| Copying | Each parent's leader sends consignments of ordinary facts, and serves on. Each round takes what has changed, and a page of endings, keys and alerts. Of a live workflow it sends only the new steps. |
| Sealing | Once every parent's rounds are short, each drops its `Leader` as a crash would, logs `Sealed`, and sends one more round. Its children log `Filled`. |
| Done | The one commit point. Children serve at once. A parent drops the live records that left, hides the ended ones, and begins a new term. |
| Abandoned, or the next attempt | After 2.5 s of sealing, or on a cancel or a full disk. Parents begin a new term, and children empty themselves. |

`Steward` owns a term of a log, and starts a `Leader` only while the shard's own `Remit` and the node's metadata agree. `core.shard` knows almost nothing of it.

**A child is its parent's successor.** It takes no consignment until its term is later than its parent's. That one rule replaced a flag for "inherits in term 1", and four
comparisons of terms that would each have needed a second field: adopted calls, grants of limits, allowances, and writes that await their go-ahead.

The copy reads through `Store` and writes through `BatchPacker`, so it knows nothing of files, and the simulator runs it. A new leader of a parent copies from the start.
Resuming would need the set of changes in the log.

## Hazards

The first six were known before the design.

| Hazard | Rule | Planted in `growth.pml` as `BUG_` |
| --- | --- | --- |
| A node with old metadata hears from a parent that an id or a key is free | A leader has its count from its own log. It refuses an id that it does not own, and mail or a question to all shards that was addressed by another count. `ShardCount` asks anew. | `PARENT_ANSWERS_FOR_WHAT_LEFT` |
| Term 1 is taken to mean that nothing is inherited | The child's term is later than its parent's | `CHILD_KEEPS_AN_EARLY_TERM` |
| A write's report names the parent | A report goes to the shard that made the call and to its heirs. Only the workflow's owner hears of a write. | `PARENT_ACKNOWLEDGES_A_MOVED_WRITE` |
| A keeper moves, and makes tokens twice | Keepers hash by the new count, so they spread. `Refills` go with the last consignment. A node leads no shard by another count than its own, and a ledger that hears of more shards than it counts is never complete. | `REFILLS_STAY_BEHIND`, `LEAD_WITH_AN_OLD_COUNT` |
| Open reads stay with the parent | The first plan was to make them again. That would have lost each `Retry-After` that only a worker holds, and restarted jobs. So a child adopts its workflows' reads, which also fences the parent's old terms at that worker. Each heir counts the whole allowance until the workers answer. | `CHILD_COUNTS_NO_OPEN_READS` |
| A wiped node founds a child again; a late part of an abandoned attempt arrives | A node founds only with the first members, which is no more than an old disk. A consignment names its attempt, its parent's term and its number. | `WIPED_NODE_FOUNDS_IT_AGAIN`, `LATE_CONSIGNMENT_OF_AN_ABANDONED_ATTEMPT` |
| A sealed parent's next leader has a copy from before the order | A steward acts only on what stays true: that an attempt has ended | `UNSEAL_ON_AN_OLD_COPY`, `NEW_LEADER_FORGETS_THE_SEAL` |
| That leader starts its copy again, and empties a child that the switch already counts on | A filled child takes nothing more in its attempt | `EMPTY_A_FILLED_CHILD` |
| A report of one attempt switches the next | Reports name their attempts, and a stage changes by compare-and-set | `SWITCH_ON_AN_OLD_REPORT` |
| A displaced receipt is stored in its key's shard, under a name that hashes elsewhere | Whatever may be displaced goes to every child | Not modelled; `GrowthFactsTest` |
| A listing, a backup or a namespace's deletion asks only the old shards | They name their count | Not modelled; `GrowthTest` |
| A restored cluster's terms begin again, below those that its shards' forebears name | Forebears count only if this cluster has grown | Not modelled |
| A draining worker hears the old count last | It keeps the greatest | Not modelled |
| The lineage of the metadata is a digest of `Topology.toString`, which a new component would change in mid-upgrade | The text stays the same until a growth | Not modelled |

The model has one parent, one child, two attempts and one thing that moves, in at most 330,000 states. The variants for open reads and for a second founding only state the rule;
the simulator checks the first in earnest, and `RecoveryTest` the second.

## With other features

| Feature | At a growth |
| --- | --- |
| A cancel, deadline, hold, doubt, approval or dry run | It is in the progress or the write, which are copied whole. The rest is a change of leader. |
| A resume | Programs and failed workflows' histories are copied. |
| A preparation | Lost, as at any change of leader. |
| A backup or a deletion | Goes on while copying. Across the seal it is tried again. A backup keeps the count that it has. |
| An upgrade | The order gets 503 until format 4. |
| The disk's budget | Waived meanwhile, or copies would push out history. A node that runs short of room calls the growth off. |

## What went wrong

| Fault | Found by |
| --- | --- |
| A key that was granted before the copy began, and did not change, was not copied. | The simulator's comparison at each switch, on its first run |
| A node with the old count took a child keeper's term for its parent's. It then held the parent's leader for deposed, and a limited tool got no call again. Mail about limits now names its count. | The simulator, in 2 of 40,000 seeds. Our first rule, to forget the keepers' terms when the count changes, had missed a second map. |
| A leader that hears late of its last commit, and whose store has its successor's entries, answered "not found" for a workflow that had left. A real node ends a leader before such an entry, so the simulator now does too, for a steward's entries. But a listing and a deletion read the store on another thread after their proof, and now look at the remit again. | The simulator, and then reading |
| A pool's gateway sent each report to the leader of the shard in its call's id. Reports of an earlier term now go to that shard's heirs too. | Reading; `HoldersOfCallTest`. Seed 37018 below has a pool. |

Six patches in `rigs/planted` plant hazards in the real code, and the simulator catches each.

## Measured

`bench incident --modes speculative`, with three coordinators, three workers, the tools and the load on 10 cores, before histories moved to files. One run each.
A probe asked for an unknown id every 20 ms: in the first run through one node, and so a third as often.

| Growth | Load | Whole | Seal | The probe's worst | Checked |
| --- | --- | --- | --- | --- | --- |
| 24 to 96, moving 7,000 workflows | 200 a second | 11.9 s | 0.3 s | 1.4 s | 15,029, with no mismatch and no repeated request |
| 6 to 24, with about 50,000 stored at the start | 500 a second | 51 s | 0.25 s | 1.0 s | 74,985. One took over the 60 s that the run allowed, in the cold start before the growth. |

With history files, 3 shards grew to 12 at 250 a second while a coordinator was paused for 6 s in the seal. The seal was lifted after 2.5 s, and the next attempt ended 22 s after the order. All 22,514 workflows were right.
That run's probe asked the paused node too, so it says nothing of the stall.

Every doubt in all three was of a reply that the tool lost on purpose. The copy then had no pace of its own. In the second run the probe's worst of each second rose from about 0.13 s to 0.2 to 0.9 s, some guessing was shed,
and p50 went from 9.0 to 10.9 s. That run repeated 25,000 requests, and we did not separate those of the cold start. It now rests for 0.5 s after each consignment of old history while its node's leaders wait 25 ms, unless it has gone less than twice as fast as workflows end. What that gains was not measured.

| `forkline faults`, beside other faults | Growths | Result |
| --- | --- | --- |
| Seed 37001, on four shared and overloaded cores | 3, one with a kill | **Failed**: two submissions took 5.4 and 5.7 s. No other rule. |
| The same on 10 quiet cores, to tell the machine from the growth | 4, two with a kill | Passed. No submission took over 1.5 s. |
| Seed 37003, from one shard | 3, with a pause and two kills | Passed |
| Seed 37004, after an upgrade from 467f7b0b | 2, one with a pause | Passed |
| Seed 37005, with history files, on overloaded cores where a node took 35 s to start | 2, with a pause and a kill | **Failed**: three submissions took 5.1 to 5.9 s. No other rule. |
| Seed 37006, with history files, on 10 quiet cores | 4, with a kill and two pauses | Passed |

## The stalls

Seed 37005's faults, run again, showed a stall of 4.6 s with no growth under way. Several shards stood still together until a restarted node's first workflows moved. So we take the cause to be a cold JVM's first lead.
`LeaderRehearsal` now leads a shard in memory before the node is fit. With an early form of it, about 1,000 classes still loaded at the first lead, Raft's and the shell's among them.
No later run broke the 5 s, but two had waits of about 4 s before any growth, on starved cores. So it is not shown to be gone. An archive of classes for nodes is the next thing to try.

`--growing` strikes replicas at a random stage of a growth. These ran on six shared cores or ten quiet ones, at 10 to 30 workflows a second.

| Seed, and what it adds | Growths | Result |
| --- | --- | --- |
| 37005; 37001 with TLS; 37001 | 5; 4; 4 | Passed |
| 37011, partitions | 2 | **Failed** in its restores only: we had deleted the folder of a JVM log. |
| 37012, TLS and disks: crawling, full, hung, wiped, and a power cut in the seal | 5, and one that a full disk called off | Passed |
| 37013, five replicas and partitions | 5 | **Failed**: two nodes vanished later, just as another script killed stale process ids. |
| The same, twice more. The first spent its time on restarts for the firewall, which the rig now does beforehand. | 1; 5 | Passed |
| 37014, seven coordinators | Some | Passed |
| 37015, the whole deck for 450 s | 4 | Passed |
| 37016, six coordinators, upgraded from 467f7b0b | At least 1 | Passed |
| 37017, seven coordinators and partitions | 3 | Passed |
| 37018, a pool, and history that expires | 5 | Passed |
