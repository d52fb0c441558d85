# NR2: a hung token server outlasts a step's time (partly open)

- **Found by.** A tester of the fixes, a model.
- **Showed.** An optional read whose token server never answered held the page behind it for 256 s, where the last release took 31 s. So did a stdio MCP server that never started.
- **Cause.** Since PC6 and SI8, both waits count as the worker's own, even if they end in failure. So only the pauses between attempts use up `retry_for`.
- **Fix, for reads.** The worker leaves the wait open if it fails, and `HeldReads` charges an open wait to a read that ends as not applied. In the tester's case all six workflows then paged within 31 s.
- **Still open.** A write's failed wait is not charged, nor a job's. A step's own `timeout` of 2 s does not end the wait, so its page came after 30 s, where the last release took 9 s.
- **Tests.** `WorkerStateTest.aWaitInWhichAReadFailsIsTheToolsTime`. `CallerTest.aWaitForATokenThatNeverComesIsNotExcused` is marked, for writes.
