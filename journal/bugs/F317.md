# F317. A write kept its old definition after two attempts that never left

A lead of a tester of the fixes. It is what remained of [C3](C3.md), and only a story has shown it. **A part is open.**

- **Cause.** A write's state could say that it had never left only of one attempt.
- **Fix.** After a further one that was not sent, it has no time of a first attempt, like one that was never released.
- **Test.** `RedefinedWriteTest.oneThatHasNeverLeftFollowsItsToolHoweverManyAttemptsWereNotSent`, which failed before.
- **Open.** A leader that inherits a second attempt while it is open cannot tell that the first never left. It keeps the definition, as it does after a refusal. `RedefinedWriteTest` has a story of it that is marked as failing. A fix needs one more stored field.
