# F56. A tool's 4xx to a hedge failed the step

Found by a tester of the core.

- **Showed.** A tool answered 409 to a copy of a query that was still running. 12 of 150 workflows failed and paged nobody, though their first attempts succeeded.
- **Cause.** The first refusal of any attempt decided the step.
- **Fix.** The refusal of a hedge, or of the attempt beside it, decides nothing. If both are refused, one more attempt is made alone. [F69](F69.md) and [F72](F72.md) have since changed that.
- **Test.** `RetryTimeTest.aToolThatRejectsOneOfTwoOpenAttemptsFailsNoStep` and `oneThatFindsBothInConflictIsAskedOnceAlone`, which failed before.
- **Case.** The finder's script holds, 1 run of 1.
- **Cost.** A hedged read that rightly gets 409 takes a third call.
