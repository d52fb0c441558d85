# NR6. After a restart, a plain 404 held a page for a whole `timeout`

Found by a tester of [CR4](CR4.md)'s fix, which caused it.

- **Showed.** A workflow waited for an approval through a restart. Its next read got 404, and was asked for 22 times in two minutes.
- **Cause.** A new leader allowed for a lost copy of every read of an older workflow, even behind a barrier that it had committed itself.
- **Fix.** `EarlierLeaders` works out when an earlier leader can last have called that tool: never for a read behind a barrier that was not committed, and only until the inherited turn came for an earlier step, or for a guess that this barrier is skipped.
- **Not chosen.** To look at the read's own barrier alone. An earlier step, such as the check before a restart, often makes the same request, and its hedge may still run.
- **Tests.** `ConflictTest.aRejectionStandsAtOnceIfNoEarlierLeaderCanHaveSentTheRead`, which failed before, and the next.
- **What stays.** Where a copy can be running, a true 404 still waits for it. Nothing tells the two apart.
