# WI13. `outcome` was not asked about an MCP tool's error

Found by the tester of the connectors (wire).

- **Showed.** A tool listed 500 under `not_applied`, for its gateway. Its `outcome` took "already silenced" for applied, yet the write was in doubt.
- **Cause.** A result with `isError` is shown to expressions as a 500, and that made-up status was compared with the list.
- **Fix.** `ReplyReader` skips the comparison for MCP. From a lead beside it: a result whose `resultType` is not `complete` no longer completes a write.
- **Cost.** None.
- **Test.** `McpCallsTest.anOutcomeJudgesAToolsErrorWhateverNotAppliedLists` and `aResultNeedNotBeTidy`.
