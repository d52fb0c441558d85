# A resume repeated a write that its failed step did not show

Found by reasoning about the fixes.

- **Showed.** Only in a story that logs what an older leader would have: a step that [L1](L1.md) had failed after its write left could be resumed, and sent it again.
- **Cause.** The write stayed in the log, but no step's record named it.
- **Fix.** `Orphans` keeps such a write for as long as the workflow can be resumed, and `Resumption` refuses while it is there.
- **Test.** `BegunStepTest.aStepThatFailedWithoutShowingItsWriteCannotBeResumed`, which failed before.
- **Cost.** Its namespace cannot be deleted for those 23 hours.
