# F68. A refused hedge used up a poll's time

Found by a tester of the fixes. It is what remained of [F36](F36.md).

- **Showed.** A hedge got `Retry-After: 12`. The poll's next round waited that out, its `for` passed, and a healthy service was rolled back.
- **Cause.** Only a guess's pause was left out.
- **Fix.** In a poll or a workflow with a deadline, a hedge's pause is left out too.
- **Test.** `RetryTimeTest.aRefusedHedgeUsesNoneOfAPollsTime`, which fails without the fix.
- **Case.** The finder's script holds, 1 run of 1.
- **Cost.** The next attempt can fall inside that `Retry-After`.
- **What went wrong.** The test passed without the fix at first, since the stories' planner marked every hedge as a guess.
