# GW2. A retry waited at a command's `at_once` behind its own hung attempt

Found by a tester of the workers, a model.

- **Showed.** An optional read with `timeout: 1s` and `retry_for: 5s` hung at `at_once: 1`. Its workflow's deadline of 40 s passed, and the page after it was lost.
- **Cause.** The overdue attempt kept its place for the tool's 30 s. Its retry waited at the worker, where no time is charged.
- **Fix.** A read that its leader has dropped, and that is past its step's `timeout`, is killed while another read waits for a place.
- **Not chosen.** To charge that wait. The leader cannot tell it from a wait for room. Or to kill every dropped read, which would restart MCP servers for each wrong guess.
- **Test.** `CommandsTest.aReadPastItsStepsTimeOutGivesItsPlaceToItsRetry` failed before. The tester's case pages after 13 s on busy cores, and all 40 of its larger one do.
- **Cost.** A hung command runs more often. A query that it began elsewhere may outlive it, as after the tool's own `timeout`.
- **Left.** A read still waits uncharged behind hung ones whose steps have no `timeout` of their own.
