# An attempt that had been taken back was still dispatched

- **Showed.** Seed 830003216. During a stall of the log, a write with a secret in its bytes was taken back from a lost worker and released to another. The first worker returned, and at the commit it was sent the first attempt, which no log held.
- **Harm.** That attempt could not have left without a go-ahead. But its order used up the staging of the second, which was then withheld and made again.
- **Fix.** `WriteDriver.dispatch` drops an attempt that is no longer among its write's senders.
- **Test.** `StagingTest.anAttemptThatWasTakenBackDuringAStallOfTheLogDoesNotLeaveAtItsEnd`.
