# H4. An MCP tool's `outcome` judged HTTP errors

Found by the tester of connectors.

- **Showed.** A 500 freed a key whose write had run, and a gateway's 503 counted as applied.
- **Cause.** `McpCall` gave any HTTP ending to `outcome`, which cannot tell it from a result.
- **Fix.** `Verdicts.ofCarrier` lets the status alone decide those. It holds for running workflows too, since it only turns a wrong verdict into a doubt or a retry.
- **Test.** `McpCallsTest.anOutcomeJudgesOnlyResults`, which failed before. The original case holds.
