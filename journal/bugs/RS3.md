# RS3. A restore dropped history before all coordinators had joined

Found by the tester of the operator's tools.

- **How it showed.** The configs of five coordinators named three. The last two started 20 s late, and 70 of 200 workflows got 410.
- **Cause.** The spread counted as over once as many had joined as the config names. Those three held every shard.
- **Fix.** The budget is also waived while the restore's hold stands, and for an hour in any case, since an operator may release the cluster first. It applies again below 1 GiB of free space.
- **Not chosen.** Keeping the old cluster's size with the restore. That needs a new format, and the new cluster may be meant to be smaller.
- **Test.** `RestoreSpreadTest#coordinatorsThatNoConfigNamesAreAwaitedWhileItIsHeldAndForAnHourAtLeast`.
- **Cost.** A restored cluster may pass its budget for that time.
