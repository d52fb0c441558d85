# CR4. A hedge that overtook its first attempt failed the step

Found by the tester of the core.

- **Showed.** The first attempt got 400 as the copy, while its hedge was still open.
- **Cause.** Only an attempt that was ordered earlier excused a status other than 409.
- **Fix.** Any open copy does, by [CR3](CR3.md).
- **Test.** `ConflictTest.aFirstAttemptThatItsHedgeHasOvertakenFailsNoStep`, which failed before.
- **A lost copy.** A 400 for the copy that a killed worker had left failed the step too, since only a 409 was excused. Now any rejection is, for a `timeout` after the workflow has lost a worker with one of its reads, or its leader. A new leader cannot know of a worker that was lost with the old one. `norDoesA400ForTheCopyOfALostWorker` and the next test failed before, and the case holds.
- **A copy that outlasts its step's own `timeout`** still failed the step, which a reader of this fix foresaw. Until the tool's `timeout`, a rejection is now an ordinary failed try, as it is beside an attempt that the step has given up on: `aLostCopyThatOutlastsItsStepsTimeOutCostsOnlyTries`.
- **With the fix taken out.** The hedge's test fails, and so does the last. The lost worker's failed only with both of its rules out, so `norDoThoseUseUpItsRetryTime` is new, and fails without the first alone.
- **Cost.** After such a fault, a request that is simply bad fails up to its tool's `timeout` later.
- **Under a `deadline`** only a tenth of the time went to this, so a slower copy still failed the step. Since [asking about copies](../asking-about-copies.md), that holds only for an optional step: `aLostCopyFailsNoStepThatCouldStillMeetItsDeadline`.
