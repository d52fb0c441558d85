# F415. The cluster's time stayed behind after all coordinators were suspended

Found by a tester of the core.

- **Showed.** Every node was stopped while its wall clock moved on by two hours and its monotonic clock did not. `started_at` was then two hours behind, and windows swallowed pages.
- **Cause.** The wall clock was read only at a start. A sleeper catches up from its peers, and here none had stayed awake.
- **Fix.** The time [follows a majority of wall clocks forward](../clocks.md#following-the-wall-clocks).
- **Test.** `WallVotesTest`, `ExpiryTest`, `PreparationTest`, and `ClockJumpTest` on real processes.
- **Cost.** If most clocks jump forward wrongly, open timers and windows end early.
