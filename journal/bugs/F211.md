# F211. A flipped bit in the name of a backup's file passed the restore

A lead of a tester of the fixes, a model.

- **Showed.** With `CURRENT` turned into `CURRENU`, db653faf's `restore` reported success, and the shard never started. The snapshot's label caught it, so nothing wrong was served. But an operator learnt of it only after founding the cluster, and was not told that the backup was at fault.
- **Cause.** A zip's checksums cover contents and not names. `Unpacker` streams the file, and never read the index at its end, which has each name again.
- **Fix.** Each name must equal the index's. Backups of every release have that index.
- **Test.** `BackupFileTest.aFlippedBitInTheNameOfAnEntryIsRefused`, which failed before. There is no case.
- **Cost.** A backup whose index alone is damaged is now refused too. `zip -FF` writes a new index.
