# PO2: one crash of a starting MCP server failed its step

- **Found by.** The tester of pools, a model.
- **Showed.** A server on standard input died once before it answered `initialize`. The step failed with ten minutes of `retry_for` left.
- **Cause.** Any exit or error in the handshake was a refusal, so that a missing program would be one.
- **Fix.** [PO1](PO1.md) finds a missing program beforehand. A failed handshake is retried, as over HTTP.
- **Test.** `StdioServersTest.aServerThatDiesAsItStartsIsStartedAgain`.
- **Cost.** A server that always dies fails its step only after `retry_for`.
