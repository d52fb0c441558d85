# F7. Small faults of connectors

Found by the second tester of clients and connectors.

- **Showed.** A token server's maintenance page failed a write. An MCP answer in a batch put one in doubt. Half of an emoji left as `?`.
- **Cause.** A 2xx with no token counted as a refusal, a list was no message, and `URLEncoder` replaces what it cannot encode.
- **Fix.** The first is retried, the second is read, and the third fails unsent.
- **Test.** `TokensTest`, `McpCallsTest` and `UnusualRepliesTest`, which failed before. These three rows of its script hold.
