# CR2. An `until` passed on a shared reply from before its poll began

Found by the tester of the core.

- **Showed.** A poll made no call, took another workflow's older reply, and let a restart go out during a rollout.
- **Cause.** Its first round used the workflow's one starting milestone, which an earlier `fresh` step had already taken.
- **Fix.** `SharingBarriers` takes a milestone for each poll, at its first look.
- **Test.** `SharedReadsTest.aPollUsesNoCallFromBeforeItsFirstLookThoughAnEarlierStepWasShared`, which failed before.
- **Cost.** That call.
