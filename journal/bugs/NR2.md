# NR2: a hung token server outlasts a step's time

- **Found by.** A tester of the fixes, a model.
- **Showed.** An optional read whose token server never answered held the page behind it for 256 s, where the last release took 31 s. So did a stdio MCP server that never started.
- **Cause.** Since PC6 and SI8, both waits count as the worker's own, even if they end in failure. So only the pauses between attempts use up `retry_for`.
- **Fix.** The worker leaves the wait open if it fails, and an open wait is charged to a call that ends as not applied. Of a job, only the first request's wait is excused, since the job runs on during the others. A step's own `timeout` ends the wait for a token, and twice that the wait for a start. The request or the start goes on for the next attempt, so a server that is slower than the step is still reached.
- **Missed at first.** The first fix covered only plain reads, and only their tool's `timeout`.
- **Why twice.** A slow start and a hung one look alike. [SI8](SI8.md)'s test lets a start outlast its step's `timeout` with no retry, so some margin had to stay.
- **Cost.** A write's order carries its step's `timeout`, in a field that reads had. An older worker ignores it.
- **Tests.** `WorkerStateTest.aWaitInWhichAReadFailsIsTheToolsTime`. `HungTokenServerTest` and `StdioServersTest.aStepsOwnTimeBoundsItsWaitForAServerThatNeverStarts`, which all failed before.
