# NR2: a hung token server outlasts a step's time (open)

- **Found by.** A tester of the fixes, a model.
- **Showed.** An optional read whose token server never answered held the page behind it for 256 s, where the last release took 31 s. So did a stdio MCP server that never started.
- **Cause.** Since PC6 and SI8, both waits count as the worker's own, even if they end in failure. So only the pauses between attempts use up `retry_for`.
- **No fix has been tried.** A wait that fails should count as the tool's time, and a step's `timeout` should bound it.
- **Test.** `CallerTest.aWaitForATokenThatNeverComesIsNotExcused` is marked, and shows the token's half.
