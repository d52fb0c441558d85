# N1, N2. One workflow's early reads lost another's page

Found by reading the code, and shown on real processes. `serial` paged each time.

- **N1.** A workflow with no deadline queued 20 early reads at four places. A newer one, with a deadline of 10 s, waited behind them.
- **N2.** Early reads spent a rate that nobody had declared. The newer workflow's `Retry-After` outlasted its `retry_for`.
- **Cause.** An early read passed for a confirmed call.
- **Fix.** It is [an extra call](../extra-calls.md).
- **Tests.** `EarlyReadsTest`. Both scenes now page.
