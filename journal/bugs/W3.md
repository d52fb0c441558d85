# W3. A resend to an MCP tool had other bytes

Found by a review of the worker and the links between nodes.

- **Showed.** `deduplicates` never settled the write.
- **Cause.** The SDK gave each `tools/call` a new id, and a replayed answer had the old one.
- **Fix.** A write's id is its idempotency key.
- **Test.** `McpCallsTest`, which failed before. The original case holds.
