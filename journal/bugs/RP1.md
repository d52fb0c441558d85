# RP1: a 499 passed for a refusal

Found by a test against outside services' documented behaviour.

- **Showed.** A tool applied a write, and its gateway answered 499. The step failed and freed its key, so the next workflow paged again. A read failed with no retry.
- **Cause.** Every 4xx but 408 counted as a refusal. Gateways give 499 for gRPC's `CANCELLED`, which can follow an effect.
- **Fix.** `ToolReply.isCutShort` names both, for calls, jobs, pages, MCP and tokens. A list can no longer end at 499.
- **Test.** `HttpCallsTest.eachStatusHasItsOutcome…`, `PagesTest.aPageThatIsCutShort…` and `RetryStories`.
