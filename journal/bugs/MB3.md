# A backup that has lost an object still counts among the kept (open)

- **Found by** a tester, on real processes.
- **What happens.** With `keep` 2, somebody deletes an object that only backup 2 needs. Backup 3 then deletes backup 1, and one whole backup is left.
- **Cause.** The cleaner counts backups by their names. Each was whole when it was made.
- **Harm.** Fewer than `keep` can be restored. The newest is [checked before any deletion](MB2.md).
- **Why it is open.** To know, each cleaning would read every kept backup's recipes: 624 GETs at the defaults, and 130,000 at the largest `keep`.
- **Test.** `UploadTest.aBackupThatIsNoLongerWholeIsNotAmongTheKept` is marked.
