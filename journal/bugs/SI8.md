# SI8: an MCP server's start used up a write's time

- **Found by.** The tester of sites, a model.
- **Showed.** A server that starts in 2.2 s and writes in 2.2 s was killed in mid-write under `timeout: 3s`, every time.
- **Cause.** One time-out covered the start and the call.
- **Fix.** A write's time begins afresh after the handshake. A read's leader counts from its order, so a read that has lost a tenth of its time is reported unsent, and its next attempt finds the server ready.
- **Passed over.** HTTP's rule, to send nothing once half is gone, still cuts a write of 2.2 s after a start of 1.4 s.
- **Test.** `StdioServersTest.aSlowStartTakesNothingOfAWritesTime`.
- **Cost.** A write that starts a server can take its time-out twice.
