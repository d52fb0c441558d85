# A busy worker stopped for good

Found in a profile of one worker at 380 workflows a second.

- **Showed.** Within 15 s it made 0 to 1 steps a second, and its writes went in doubt. 89% of its samples were in `Reads.stalled`.
- **Cause.** Once its thread is late, the worker tells its desk of a stall before each event. That walked every open call, which took a millisecond, so the next event told of another.
- **Fix.** `RunningClock` keeps one total. Each call's `CallTimer` notes the total at its start. Leaders hear of the delayed calls at the next sweep, in one walk. A step's time-out, which also woke the desk, no longer makes it sweep.
- **Not chosen.** Telling only of 25 ms or more gave 4,000 steps a second, but would fail again once a walk took that long.
- **Test.** `StalledWorkerTest.aLateWorkerCatchesUpHoweverManyCallsAreOpen`, which ran into its time-out before.
