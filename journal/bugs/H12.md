# H12. Small faults of connectors

Found by the tester of connectors.

- **Showed.** `op: >` became empty. A 404 to a later page ended a list. One line of NDJSON could not be decoded. An MCP write ignored `not_applied` in its handshake. An `enum` refused `1` for `1.0`. An `=` in a query spoilt an AWS signature. An unknown kind of MCP content put a write in doubt. Keys are sent sorted.
- **Cause.** Each had its own, in `YamlSyntax`, `HttpCall`, `Payload`, `McpCall`, `Inputs` and `AwsSigner`.
- **Fix.** An empty block is refused, and so is a later page that is no 2xx, unless the tool counts its pages. `json.decodeLines(body)` takes a body that was parsed already, since the contract has an object parsed under any type. An MCP result is read without the SDK's types.
- **Test.** `LostTextTest`, `PagesTest`, `UnusualRepliesTest`, `McpCallsTest`, `DialectsTest` and `TokensTest`, each of which showed its fault before. The original case then failed for `key_order` alone.
- **The order of keys** was fixed later. In the [revised dialect](../dialects.md), arguments, bodies, tools' outputs and cursors are written in their own order. Definitions and inputs keep it in the values that can reach a tool, and guesses keep it too. `KeyOrderTest` was marked as failing; `PagedSortTest` and `GuessedKeyOrderTest` are new, and fail with sorted keys. The case's `key_order` holds, 1 run of 1.
- **What stays sorted.** The names of arguments, so that two spellings of one call are one version and share one read. An object in a text, since shared keys are made of those. And a definition's own fields, so that one with no such value keeps its digest.
- **Cost.** A stored definition has lost its order, and works as before until its file is applied again. That makes a new version if any value's keys were not sorted. Reads whose values differ only in order no longer share a call.
- **Open.** Where the arguments are the body, a tool that reads the order of its top-level keys gets them sorted. `KeyOrderTest` has a test of it that is marked as failing, and a `body` in the tool avoids it. We did not change it: nearly every stored runbook would get a new version and send other bytes, and reads that ask the same must still share a call.
