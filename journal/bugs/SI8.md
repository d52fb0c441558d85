# SI8: an MCP server's start used up a write's time

- **Found by.** The tester of sites, a model.
- **Showed.** A server that starts in 2.2 s and writes in 2.2 s was killed in mid-write under `timeout: 3s`, every time.
- **Cause.** One time-out covered the start and the call.
- **Fix.** The start has a time-out of its own, and counts as a wait of the worker. The first fix reported a delayed read as unsent, which still cost a step its own `timeout`.
- **Passed over.** HTTP's rule, to send nothing once half is gone, still cuts a write of 2.2 s after a start of 1.4 s.
- **Test.** `StdioServersTest.aSlowStartTakesNothingOfAWritesTime`.
- **Cost.** A write that starts a server can take its time-out twice.
