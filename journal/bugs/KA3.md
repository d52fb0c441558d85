# KA3 and KA4: two values of MCP's revision 2026-07-28

**Found by** a model, against the real SDK.

**Cause.** A `structuredContent` of `null` was taken for an absent one, so the step's output was the text `"null"` beside it.
And a number that is mirrored in a header went out as Java prints it, such as `1.0E15`, which the server refused.

**Fix.** The null counts if the result is of that revision and its text agrees. Numbers go in plain digits.

**Test.** `McpCallsTest.aStructuredNullIsNoText` and `StatelessMcpTest`.
