# RC5. An early read's copy still failed a step

Found by a tester of the fixes.

- **Showed.** A later step's early read made the same request, and the step whose turn it was got 409. It failed under a `deadline`, or if the tool had a second name.
- **Cause.** Every step gave up its wait after a tenth of the time left, and copies were known by their tool's name.
- **Fix.** Only a step that carries on after errors gives up early, and copies go by what their tools send.
- **Test.** `ConflictTest.aStepWaitsOutALaterStepsCopyUnderADeadlineAndAnyToolsName`.

It was mended together with [RC1](RC1.md), which has the cost and the options that were not chosen.
