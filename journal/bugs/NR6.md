# NR6. After a restart, a plain 404 holds a page for a whole `timeout` (open)

Found by a tester of [CR4](CR4.md)'s fix, which caused it.

- **Shows.** A workflow waits for an approval through a restart. Its next read gets 404, and is asked for 22 times in two minutes.
- **Cause.** `WorkflowReads.lostTrackAt` allows for a lost copy of every read of an older workflow, even behind a barrier that this leader has committed.
- **Not yet tried.** To leave out a read whose barrier this leader committed, and that cannot have passed it on a guess. CR4's fix stays, since a late page is better than a lost one.
- **Test.** `ConflictTest.aRejectionStandsAtOnceIfNoEarlierLeaderCanHaveSentTheRead` is marked.
