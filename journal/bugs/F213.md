# F213. After a restore, a list left `restored` off some doubts

A lead of a tester of the fixes, a model.

- **Showed.** In a test of the store only. An ended workflow's notice or shared key was in doubt before the backup. Its row had no `restored`, although its state has, so `--restored` passed it by.
- **Cause.** The store knew a restore's doubt by the text of its reason, and an older doubt keeps its own.
- **Fix.** A listing compares the write's `clearedFor` with the cluster's restore, as the leader does.
- **Test.** `StoredWritesTest.aDoubtFromBeforeABackupIsListedAsOneOfTheRestore`, which failed before.
