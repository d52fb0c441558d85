# F516. `forkline test` judged jobs and MCP errors unlike a cluster

Found by a tester of clients and connectors, who gave both the same replies.

- **Showed.** In a test, a job's first page passed for its whole result, and an expired result for an empty one ([F501](F501.md)). A submit that put `idempotency_key` in its path or in a text failed. An MCP read was retried after `isError`.
- **Cause.** `Cast.answer` took each for a plain HTTP call.
- **Fix.** It judges a job's result as its `fetch`, and gives the submit a key. The worker's rules for a fetch and for `isError` moved to `Verdicts`, where both use them.
- **Test.** `TrialJobsTest`, whose four tests fail without the fix.
- **Cost.** A test file that relied on one of the four now gets the cluster's answer. A test still plays no poll, and builds no request of a job but its submit.
