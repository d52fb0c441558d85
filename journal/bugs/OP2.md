# OP2. A restored cluster confirmed decisions from one disk

Found by a tester of the operator's tools.

- **How it showed.** While the replicas spread, 24 approvals and cancels got 200. The founder then lost its disk, and all were gone.
- **Cause.** A forming cluster refused submissions, writes and definitions, which is all that an empty one can do. A restored one already has workflows.
- **Fix.** No shard's leader starts until a commit of every group in use is on as many disks as it will be in the end. That covers timers, deadlines and reads too. One group on one disk is enough to wait for, since its loss would need another restore.
- **Not chosen.** Refusing those three requests. Runs would still have advanced, and been shown.
- **Missed at first.** The guard counted the addresses in a node's own config, so a joiner that named only the founder had none. Every node of a cluster with two coordinators now waits for two disks.
- **Tests.** `FounderTest#itAnswersNothingFromOneDiskWhileItSpreads`, `PlacementTest#aJoinerWhoseConfigNamesOnlyTheFounderTrustsNoSingleDisk`.
- **Cost.** Restored workflows cannot be read for most of the spread, nor those of a cluster of one from the restart that names its first peers. A restore on every coordinator has no such wait.
