# F415. The cluster's time stays behind after all coordinators were suspended

Found by a tester of the core. **It is open.**

- **Showed.** Every node was stopped while its wall clock moved on by two hours and its monotonic clock did not. `started_at` was then two hours behind. A restart of all coordinators made the time jump, which ended a key's window and a `wait` of an hour that had only just begun.
- **Also seen.** `OnCallTest` missed a relapse's page in a run whose VM was paused. Its query is pinned to `workflow.started_at`, so this is the likely cause.
- **Cause.** The wall clock is read only at a start. A sleeper catches up from its peers, and here there are none that stayed awake.
- **Why it is open.** To a node, a paused VM and a wall clock that jumps wrongly look the same, and the manual promises that such a jump changes nothing. To follow it would free keys early whenever one machine's clock, or one time server, goes wrong. Linux's boot-time clock would tell a laptop's sleep apart, but not a VM's pause. That part was not built, since no machine that can be suspended was at hand to test it.
- **Test.** `ClusterClockTest.soDoAllIfTheyWereSuspendedTogether` is expected to fail.
