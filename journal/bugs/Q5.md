# Q5. A restore did not fit the disk

Found by the tester of the operator's tools.

- **How it showed.** A backup of 1,151 MiB filled a disk of 1,864 MiB, and a second try was refused.
- **Cause.** Each shard was unpacked and then copied, and a failure left its files. The founder also takes every shard.
- **Fix.** The unpacked files are linked. A restore counts its room first, and removes what it made if it fails. `restore --with` names more founders and prints a plan, which `restore --plan` follows on each of their machines. The plan carries the time that goes into the cluster's id ([S4](S4.md)), so all found one cluster, and each unpacks only its own shards.
- **Test.** `VerifiedSnapshotTest`, and `FounderTest`, which reaches the refusal for want of room with a sparse file. Both fail with the fix taken out. `RestoreOnSeveralTest` needs the new options.
- **Case.** `restore-outgrows-the-disk` held, 1 run of 1, before the plan existed. Four real founders restored a backup of 7.8 MiB by a plan, and gave back every workflow: with about 2 MiB each at one replica, 6 MiB each at three, and with one of the four left empty. 1 run each.
- **Cost.** A command on each machine. A plan that is used for a second restore gives it the first one's id, so that a disk left from the first would be believed.
