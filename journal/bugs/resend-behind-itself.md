# A resend left long after its `retry_for`

Found by seed 42095156, one of 420,000 new ones.

- **Showed.** A step had a `timeout` of 0.3 s, and its tool a `retry_for` of 1 s and one place. The first attempt hung. The resend waited for that attempt's place, and left after 5 s.
- **Cause.** Nothing ended a write's wait in the tool's queue. A read had a rule for that.
- **Fix.** While its own overdue attempts hold all the tool's places, the write goes in doubt when its retry time ends. A late reply still settles it. A wait behind other calls is left alone, since guesses or a fault may have caused it.
- **What went wrong.** The first answer was to loosen the simulator's rule, and to describe the wait in the manual. A second reader, a model, saw that this weakened a promise. Both were undone.
- **Test.** `StepLimitsTest.aResendThatQueuesBehindItsOwnAttemptEndsWithThatTimeToo`, which failed before.
