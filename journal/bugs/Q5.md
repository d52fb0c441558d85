# Q5. A restore did not fit the disk

Found by the tester of the operator's tools.

- **How it showed.** A backup of 1,151 MiB filled a disk of 1,864 MiB, and a second try was refused.
- **Cause.** Each shard was unpacked and then copied, and a failure left its files. The founder also takes every shard.
- **Fix.** The unpacked files are linked. A restore counts its room first, and removes what it made if it fails.
- **Test.** `VerifiedSnapshotTest`, `FounderTest`. Both fail with the fix taken out. No test reaches the refusal for want of room.
- **Case.** `restore-outgrows-the-disk` holds, 1 run of 1.
- **Cost.** The founder still needs room for the whole backup, which in a cluster of many more nodes than replicas is more than its usual disk. Sizing says so. Founders on several machines would need one id between them, which since [S4](S4.md) no longer follows from the backup.
