# K15. A shared read's wait counted twice

Found by the project's own journal, simulator and tests.

- **Showed.** Simulator seed 5742069: a step failed after 5.6 s of its 10 s.
- **Cause.** The retry time began at a lost attempt's order, and the later wait for a neighbour was taken off too.
- **Fix.** A lost attempt's late report neither starts nor spends the retry time.
- **Test.** `RetryTimeTest.aWaitForAnotherWorkflowsCallCountsOnce`, which failed before.
- **Cost.** One more attempt after a worker was lost.
- **What went wrong.** The first form of the test passed without the fix. It had switched planning off and reported another time, so it was rewritten.
