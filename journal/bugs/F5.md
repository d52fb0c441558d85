# F5. A slow MCP handshake never ended

Found by the second tester of clients and connectors.

- **Showed.** A read was still running after 280 s, with nine handshakes.
- **Cause.** The time by which a call must leave held for each of its requests, and missing it never counts as a failure.
- **Fix.** It holds for a read's first request only. A write whose handshake takes over a minute counts as not applied, so `retry_for` ends it.
- **Test.** `McpCallsTest`, which timed out before. `ToolCallerTest` plays the minute on its own clock, and fails without that rule. Its script holds.
