# CA2. A job's cancel deleted the whole collection

Found by the tester of calls to tools.

- **Showed.** A job began on a wrong guess. `DELETE /jobs/j16` got a 303 to `/jobs`, and the worker sent `DELETE /jobs`.
- **Cause.** A cancel counted as a read, so it followed every redirect, and a 303 changed only a POST into a GET.
- **Fix.** `Redirects` lets a cancel follow only a 307 or 308, and only if the new address keeps the job's id and all parameters. A 303 makes any method but HEAD a GET.
- **Not chosen.** Following every 307: one that mends a slash can drop the query that held the id.
- **Cost.** After another redirect the job is polled once more, or until it ends.
- **Test.** `JobCallsTest.aCancelIsNotRedirectedAwayFromItsJob`.
