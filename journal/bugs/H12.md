# H12. Small faults of connectors

Found by the tester of connectors.

- **Showed.** `op: >` became empty. A 404 to a later page ended a list. One line of NDJSON could not be decoded. An MCP write ignored `not_applied` in its handshake. An `enum` refused `1` for `1.0`. An `=` in a query spoilt an AWS signature. An unknown kind of MCP content put a write in doubt. Keys are sent sorted.
- **Cause.** Each had its own, in `YamlSyntax`, `HttpCall`, `Payload`, `McpCall`, `Inputs` and `AwsSigner`.
- **Fix.** An empty block is refused, and so is a later page that is no 2xx, unless the tool counts its pages. `json.decodeLines(body)` takes a body that was parsed already, since the contract has an object parsed under any type. An MCP result is read without the SDK's types.
- **Test.** `LostTextTest`, `PagesTest`, `UnusualRepliesTest`, `McpCallsTest`, `DialectsTest` and `TokensTest`, each of which showed its fault before. The original case fails for `key_order` alone.
- **Also.** **The order of keys is open**, with `KeyOrderTest`. Digests of definitions, versions of reads and shared calls all rest on sorted keys, and stored definitions have lost their order. No fix was tried.
