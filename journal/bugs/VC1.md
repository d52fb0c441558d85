# VC1. A rejected copy failed a step that had its own `timeout`

Found by a tester of the core, a model.

- **Showed.** A read met its workflow's hedge, refuted guess or early read at a tool that rejects copies. It failed for good at the step's `timeout`, with all of `retry_for` left. `serial` paged.
- **Cause.** `SuspectRejection` let the rejection stand once the step had waited that long, though the copy was still open.
- **Fix.** That wait counts as an attempt that timed out, as the serial run's would have.
- **Tests.** `ConflictTest.aCopyThatOutlastsItsStepsTimeOutCostsOnlyTries`, and the next for its bounds. The tester's cases page in every mode.
- **Cost.** A true rejection beside a hung copy fails up to `retry_for` later. No speculation is lost.
