# CR7. A retry that waited only for a token failed its step

Found by the tester of the core.

- **Showed.** Under `max_rate`, an optional read gave up after one hung attempt, five seconds before its next token.
- **Cause.** Any queueing counted as a wait behind the abandoned attempt.
- **Fix.** At a tool with a rate, it counts only if that attempt has the tool's one place, or [the retry has its token](RC3.md).
- **Test.** `StepLimitsTest.aRetryThatWaitsForATokenIsNotBehindItsOwnAttempt`, which failed before.
- **Cost.** Such a step can take longer.
- **No bug.** With no rate, a wait for one of several places is charged while the step's own attempt holds one. The manual says so, and to excuse it would undo the step's `timeout` at a hung tool, as in [RC3](RC3.md).
