# PC2: over stdio, a result that asks for input completed a write

- **Found by.** The tester of pools and connectors, a model.
- **Showed.** Nobody was paged, and the step had `[]`.
- **Cause.** The fix beside [WI13](WI13.md) reached only the copy of the rule that HTTP uses.
- **Fix.** Both ask `McpResults.isFinal`.
- **Cost.** None.
- **Test.** `StdioServersTest.onlyAFinalResultCompletesAWrite`.
