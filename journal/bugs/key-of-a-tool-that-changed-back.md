# Seed 600149056: a write's key changed, and its tool had not

The check was wrong. The seed is that of release 0.3.

- **Showed.** "A write's key changes only with its tool", for a write that had never left.
- **Cause.** While the log was stalled, its tool was redefined twice, the second time back to what it had been. A write that has not left follows each definition, with a new key for each new request. One batch shows only the last state, so the log had a new key beside the old tool.
- **Why that is harmless.** No attempt had either earlier key, and the check that all attempts have one key held.
- **Fix.** The oracle allows this only for a write with no attempt, whose tool really was changed and changed back while its workflow was open.
- **Test.** `WriteKeyTest.aToolThatChangesAndChangesBackInOneBatch…` tells the same history.
