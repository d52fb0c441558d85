# H12. Small faults of connectors

Found by the tester of connectors.

- **Showed.** `op: >` became empty. A 404 to a later page ended a list. One line of NDJSON could not be decoded. An MCP write ignored `not_applied` in its handshake. An `enum` refused `1` for `1.0`. An `=` in a query spoilt an AWS signature. An unknown kind of MCP content put a write in doubt. Keys are sent sorted.
- **Cause.** Each had its own, in `YamlSyntax`, `HttpCall`, `Payload`, `McpCall`, `Inputs` and `AwsSigner`.
- **Fix.** An empty block is refused, and so is a later page that is no 2xx, unless the tool counts its pages. `json.decodeLines(body)` takes a body that was parsed already, since the contract has an object parsed under any type. An MCP result is read without the SDK's types.
- **Test.** `LostTextTest`, `PagesTest`, `UnusualRepliesTest`, `McpCallsTest`, `DialectsTest` and `TokensTest`, each of which showed its fault before. The original case then failed for `key_order` alone.
- **The order of keys** was fixed later. In the [revised dialect](../dialects.md), arguments, bodies, tools' outputs and cursors are written in their own order. Definitions and inputs keep it in the values that can reach a tool, and guesses keep it too. `KeyOrderTest` was marked as failing; `PagedSortTest` and `GuessedKeyOrderTest` are new, and fail with sorted keys. The case's `key_order` holds, 1 run of 1.
- **Cost.** A stored definition has lost its order, and works as before until its file is applied again. That makes a new version if any value's keys were not sorted. Reads whose values differ only in order no longer share a call.
- **The names of arguments** were fixed last. Definitions keep their order, and the revised dialect sends it, to MCP tools and on later pages too. A write's bytes are in its logged order, and digests of its arguments ignore their order. The predictor still sees the names sorted.
- **Their tests.** In `KeyOrderTest` and `PagedSortTest`, and one story in `SharedReadsTest`. They fail without the fix, and those of sharing fail if a shared tool's names are not sorted. Older tests that expected sorted names now expect the written ones.
- **Their runs.** In a rolling upgrade from db653faf, with kills, eight writes were each sent 10 to 17 times with one key and one body, 1 run of 1. Two spellings shared a call 15 times of 15.
- **A wrong guess.** On a cluster that had just started, a second spelling made its own call, 5 runs of 5. So did db653faf, 1 run of 1. The order was not the cause: the same order did so too if its arguments were all literal, and the other was shared with an expression in it, or 10 s later (1 run each). Why was not found. Sharing may be dropped at any time.
- **Their cost.** Most runbooks get a new version when they are next applied, and their new workflows send the same JSON values in other bytes.
- **What stays sorted.** An object in a text, since shared keys are made of those. The names of inputs, and of a tool's own parameters. And a definition's own fields.
- **Shared tools** were fixed after that. They got the names sorted, so that two spellings could be one call. Now [only equal bytes share](../replies-by-definition.md). `PagedSortTest` and `SharedReadsTest` failed before, and `KeyOrderTest` lost its mark.
