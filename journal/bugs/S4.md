# S4. A restore did not ignore an old disk

Found by a review of the replication, store and coordinator code.

- **How it showed.** A second restore of one backup went on from a disk of the first, with no hold. An empty node that heard a leftover disk first joined the old cluster for good.
- **Cause.** The restored cluster's id came from the backup and the founders alone, and an empty node took the first id that it heard.
- **Fix.** The id includes the time of the restore. `Allegiance` takes the id of a cluster that works or is being founded. Failing that, nobody may offer another, and two must offer it, or every seed must have answered, or the operator must have run `recover`. A node whose clock is agreed has heard a metadata leader since its start, so that flag stands for "works", in older releases' beats too.
- **Test.** `ClusterBindingTest`, `FounderTest`. Both fail with the fix taken out.
- **Case.** Both `restore-twice` cases and both `restore-beside-an-old-disk` cases hold, 1 run each. So does the control of `founder-burns-its-farewell`.
- **Cost.** A wiped node beside one restarted peer waits for its other seeds, or for `recover`. Two leftover disks that agree are still believed if the founder is not up.
- **What went wrong on the way.** The first version had no word from the founder. A new cluster then did not form while its peers' configs named a node that was yet to start, and `dead-members-stop-the-clock` broke on that. A lone founder now announces itself. See also [F27](F27.md) and [F35](F35.md).
