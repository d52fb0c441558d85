# RC6: a deadline failed a workflow whose last writes all took effect

The tester of the core read it in the code, and a tester of the fixes showed it.

- **Cause.** Any `error` of a step with `on_item_error: continue` counted as a failed item, but an unusable reply sets it too.
- **Fix.** Only the error that `ItemRows` writes for failed rows counts. The rows themselves may be stored in pieces, and are not read.
- **Test.** `StopAndHoldTest.aLastItemThatTookEffectPastTheDeadlineCompletesThoughItsReplyIsUnusable`, which failed before.
- **Cost.** None.
