# L4. A prepared workflow's live read asked about the past

Found by a review of alerts, notices and upgrades.

- **Showed.** The read asked about 16 s before the submission, and the page was skipped.
- **Cause.** `workflow.started_at` is the preparation's time, however late a read is sent.
- **Fix.** `StaleTime` refuses `prepare: true` where a live read, or one that is fresh for under a minute, passes that time. A stored runbook of that kind is simply not prepared, so it runs rightly and fails nothing.
- **Test.** `FlawsTest`, which failed with the check left out. The original case holds.
- **Cost.** A live read that uses the time only as the start of a window is refused too.
