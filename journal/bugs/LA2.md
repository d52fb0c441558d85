# LA2: a restore's doubt did not say that its own write may have been undone

**Found by** a tester, a model, on real processes. After the backup, the old cluster made a write with an `undo`, and a cancel took it back. The restored workflow asked only
whether the write had been made. It had, so the true answer was `--applied`, and the workflow completed with no further question. With the write just inside the backup, it did ask.

**Cause.** [The question](undone-before-a-restore.md) named only the steps that the backup shows as applied, and any resolve counted as its answer.

**Fix.** A restore's doubt also names its own step, if that has an `undo`, whatever was resolved before.

**Left.** A list that had no items is still named among the steps that may have been undone.

**Test.** `RestoredUndosTest.aWriteThatFollowedTheBackupMayHaveBeenUndoneToo`.
