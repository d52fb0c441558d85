# F317. A write kept its old definition after two attempts that never left

A lead of a tester of the fixes. It is what remained of [C3](C3.md), and only stories have shown it.

- **Cause.** A write's state could say that it had never left only of one attempt.
- **Fix.** Each intent says whether none before it has left.
- **Test.** `RedefinedWriteTest.oneThatHasNeverLeftFollowsItsToolHoweverManyAttemptsWereNotSent` and the story after it, which both failed before.
- **Cost.** A stored field of format 3. A first fix kept that in memory, and so missed a change of leader during the second attempt.
