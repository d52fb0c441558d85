# NW3. A tool that lost `uncached`, or became a GET, was still guessed into a cache

Found by a tester of [KN4](KN4.md)'s fix, which caused it.

- **Showed.** A workflow waited for an approval while its tool was changed. It then guessed a GET, nginx gave that reply to its check, and it paged.
- **Cause.** The planner works out once for a program which steps may start early, but calls use the current tool.
- **Fix.** `WorkflowReads.start` asks again, of the definition that the call will use. That also covers a `fresh_for` that has become 0.
- **Test.** `CachedGuessesTest.norDoesAToolThatHasBecomeAGetWhileItsWorkflowWasOpen`, which failed before.
- **Cost.** None.
