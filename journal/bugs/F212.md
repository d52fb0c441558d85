# F212. A backup failed if one of its files took ten minutes to send

A lead of a tester of the fixes, a model.

- **Cause.** Leaders drop the checkpoints of a backup that they have not heard of for ten minutes, and heard of it only between files. The backup then failed with an error, on every try over that link. Nothing was lost.
- **Fix.** They hear of it after each mebibyte that the client takes. A timer would have kept checkpoints for a reader that has stalled.
- **Test.** `BackupFileTest.leadersHearOfItWhileOneLargeEntryIsSent`, which failed before. It counts bytes between messages. No backup was run for ten minutes.
