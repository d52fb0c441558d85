# SI3: another call's error undid a completed MCP write

- **Found by.** The tester of sites, a model.
- **Showed.** A write started a service. A later `isError` from the same server, or five idle minutes, killed it.
- **Cause.** A server was always killed with all its descendants, whichever call had started them.
- **Fix.** A server's own processes are those that run at its handshake, which covers `npx` and scripts. Once it has taken a write, the worker notes before each call what else runs. A failure kills its own processes and the newer ones. An idle or ended server first gets the end of its input, and 10 s later only its own are killed.
- **The hard part.** An older child may be a service, or a helper that is making the open write, and nothing tells them apart for sure. [FW1](FW1.md) and [FW6](FW6.md) came from taking it for one or the other.
- **Test.** `StdioServersTest`. `SignalledWorkerTest` shows the end of input. No test in CI waits for the five minutes.
- **Cost.** A look through `/proc` before each call to a server that has taken a write.
