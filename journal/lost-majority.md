# A lost majority waits for consent

## The problem

Two of three coordinators came back empty, as the manual advised after a lost site. The survivor had been out of touch for some seconds. Every replica
answered the poll, so the groups resumed. One firing paged twice, a held tool was written to, a revoked token worked, and `status` exited with 0.

Waiting is the easy half. The hard half is that the cluster must be treated as restored *before* the group serves, whatever crashes between the consent and that.
The consent reaches replicas in memory, while the restore is an entry of another group's log.

## Options

| Option | Verdict |
| --- | --- |
| `recover` proposes the restore, and then forces the groups. | Not built. The metadata group may be the one that waits, and it would serve between the two. |
| A note on the disk of each replica that is forced. | Not built. The next leader is the survivor, which may be whole and gets no order. A note must also outlast the loss of its disk. |
| A field in the log's first entry after the consent. | Not built. Ratis writes that entry itself. |
| The term carries it. | Chosen. Terms are already durable, ordered, and known to every later leader. |

Consent lifts the empty replicas' floor to the next **era**, a span of 10^9 terms. Every quorum needs one of them, so every later leader is in that era.
The metadata stores the last era that it has been treated as restored for, and a leader of a later one does not serve. No message of the replicas has changed.

## Wrong guesses

- **A number for each shard.** A child of a growth skips to its parent's term, and would pass for a new loss. Each of 24 shards would also restore the cluster in turn.
  One number for all shards is enough, if an era is chosen above it after the loss. So a shard is forced only once its node has current metadata.
- **The survivor's era plus one.** A survivor that missed a whole era would choose one that has been dealt with.
- **Every replica holds back.** Then a first founding would wait, if two founders restarted before the first entry. Only a replica that came empty to a group with entries does.
  For that to be known, such a replica no longer introduces the group to other empty nodes.
- **Marks and farewells need no change.** On the same machines, two wiped replicas could each prove what they owed, and go on. That loses nothing, but whether a group asked
  for consent then turned on whether `/dev/shm` had survived. An empty replica now keeps its proof until a poll shows no empty majority.
  It still uses the proof if the other is down, since it cannot know what that one's disk holds.

A running cluster's restore can now change. Leaders read it as they load their writes, so a node ends all its leaders before it takes such a copy of the metadata.

## The model

`recovery.pml -DWIPE` came first: 319,166 states, no error. Its three `BUG_` variants fail. One showed that the rule must also stop a replica that is already bound from lowering its bound.
The model's first run failed for a wipe before any commit, where a term is led twice. It now wipes only after one.

## Other losses that consent accepts

One empty replica beside one that is written off loses just what two empty ones do, but at first began no era. Now the question is what `recover` gives up.

| Option | Verdict |
| --- | --- |
| Every forced bound begins an era. | Not built at first, though it is the only rule with no gap. Release 0.3 promises that `recover` loses nothing after crashes alone. A power cut with one node dead would hold every write, and put every open workflow in doubt. |
| An era begins on evidence of a loss. | The first choice. Silent replicas count as empty, and a replica also asks whether its mark, its farewell, its set-aside files or its introduction name an entry past the bound. |

Only the replica itself has the second kind of evidence, so it lifts a bound that another sends it. A growth forces its unfounded groups with no person's word, and those begin no era.
The model was not extended, so only tests cover this rule.

## Where nothing shows a loss

Evidence was the wrong default. On real processes, one coordinator came back with a disk of some seconds before and no mark, beside one that had been away, and the third was dead.
`recover` saw nothing, and the page went out twice. So the burden has changed sides: a replica that has restarted begins an era unless something vouches for its disk.

| What could vouch | Verdict |
| --- | --- |
| Nothing: every write-off begins an era | Not built. After mere crashes it would put every open workflow in doubt, though each machine's memory shows that nothing is missing. |
| A mark that no peer confirms | Chosen, if the disk covers it and every peer that answers has restarted too. One that ran on would have confirmed a sound mark. |
| The operator, with `--disks-intact` | Chosen. It keeps 0.3's cheap way out of a power cut. It goes to each node by itself, so a node that misses it errs on the safe side, and any evidence overrules it. |

A wrong guess: a mark's bound is not empty after a power cut, since opening the log raises it. Only a stamp shows that the replica was whole in this boot.

`recover` also gave the shards 8 s, whatever the metadata group was doing. That time now runs only once the group serves, within 40 s. No test shows it: it took a load average of 80.

## Not covered

- A majority of old disks that all answer cannot be told from a power cut, which must need no person.
- A machine whose memory is as old as its disk has a mark that vouches wrongly, if no peer ran on.

## Checks that the rule outdated

| Was | Now |
| --- | --- |
| The cases `operations/reply-of-a-lost-term` and `operations/worker-keeps-a-lost-term` | `LostMajorityTest.workersTakeCallsAgainAndNoReplyOfALostTermIsUsed`, with both triggers at once |
| The case `storage/copy-ahead-of-the-group` | `LostMajorityTest.aCoordinatorWhoseCopyWasAheadIsBoundByWhatFollows` |
| `LogTest.aGroupFoundedFromASnapshotGivesItToEveryMember`, which gives a snapshot to one founder of three, as `restore` never does | The same, with the consent |
| `RecoveryTest.aGroupThatResumesFromItsOnlySurvivorUsesNoTermAgain`, `GrownGroupTest.theFounderRefillsTwoThatWereWiped` | The same, with the consent |
