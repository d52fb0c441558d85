# OP3. One dead newcomer stopped a cluster that was spreading

Found by a tester of the operator's tools.

- **How it showed.** The dead node could not be removed, 16 of 24 workflows could not be read, and `recover` said that no shard was waiting.
- **Cause.** Groups grow one member at a time, and two replicas need each other. The metadata group got its second first and its third last. `recover` looked only at replicas that had restarted.
- **Fix.** The metadata group gets all its replicas first. One of two drops the other, by itself once that is removed and silent, or on `recover`. Each commit and each change of members needs both, so a replica that has not restarted has them all. `recover` also reports each group that lacks a majority.
- **Not chosen.** Adding the first two peers in one change. Ratis can skip the joint step after an election, which is safe only for one member at a time.
- **Tests.** `PairTest`, and `PlacementTest#theMetadataGroupHasAllItsReplicasBeforeAShardLeavesItsFounder`. The models do not have this step.
- **Limits.** These still need an empty node with the dead one's id and address: a survivor that has restarted, a death between the two entries that admit a third member, and a metadata group of two whose founder hears of another node with shards.
- **Cost.** One more reach into Ratis's private parts.
