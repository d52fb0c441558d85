# F501. A job's expired result passed for an empty one

Found by following a lead of the tester of connectors.

- **Showed.** An `outcome` took a 404 for the answer, as suits a cancel. A fetch got a 404, and the step completed with no rows.
- **Cause.** `outcome` judges every reply of a job.
- **Fix.** A fetch that gets no 2xx fails the read, unless the tool's `output` reads `status`, and so is written for it.
- **Test.** `JobCallsTest.aResultThatHasExpiredIsNotAnEmptyOneUnlessTheOutputSaysSo`, which fails without the fix.
- **Cost.** A tool that answers "no rows" with a 404 must say so in its `output`.
- **Also.** Another lead stands, in [Jobs](../../docs/guides/jobs.md): where a tool gives equal queries one job, one workflow's cancel ends another's. No worker can know who else waits for a job.
