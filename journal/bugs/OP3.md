# OP3. One dead newcomer stopped a cluster that was spreading

Found by a tester of the operator's tools.

- **How it showed.** The dead node could not be removed, 16 of 24 workflows could not be read, and `recover` said that no shard was waiting.
- **Cause.** Groups grow one member at a time, and two replicas need each other. The metadata group got its second first and its third last. `recover` looked only at replicas that had restarted.
- **Fix.** The metadata group gets all its replicas first. One of two drops the other on `recover`. At first it also did so by itself, which caused [OT1](OT1.md) and [ND1](ND1.md). Each commit and each change of members needs both, so a replica that has not restarted has them all. `recover` also reports each group that lacks a majority.
- **Not chosen.** Adding the first two peers in one change. Ratis can skip the joint step after an election, which is safe only for one member at a time.
- **Tests.** `PairTest`, and `PlacementTest#theMetadataGroupHasAllItsReplicasBeforeAShardLeavesItsFounder`. The models do not have this step.
- **Missed at first.** Three cases still needed an empty node with the dead one's address. Each has a test in `PairTest` that failed before.
  - The survivor has restarted. It cannot tell its disk from an old one, so it goes on only by `recover`. An old disk may also hide a third member, so each node that could be one must answer first.
  - The death falls between the two entries that admit a third. The change is then ended without the dead one. Going on alone was the first idea, but a partner that is only cut off could commit with the third.
  - The founder hears of a node with shards, and at its next start would take its metadata for an old disk. It now notes that it has survived, and then asks for the others' logs instead.
- **Cost.** One more reach into Ratis's private parts. A replica that has survived so, and is alone, starts with one silent address in its config.

## Why a group of two waits for `recover`

The promises hold while a majority is well, and one of two is none. A repair leaves two only after a first death, and a new cluster takes no work until it has the replicas that its config names.

No rule can let the survivor go on safely. It sees the same whether its partner is dead or cut off, and a removal stops no process. A partner that lives keeps a log which names only the two.
If the survivor then loses its disk while its newcomer is silent, those two are a whole group again, without what was confirmed meanwhile: that is [ND1](ND1.md). Only a person can say that the partner is stopped.
