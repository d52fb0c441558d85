# UL2. An edit of a job's tool left the open job running

Found by the tester of the last fixes, between those of [TC2](TC2.md) and [TC4](TC4.md).

- **Showed.** A tool with one place got a new `description` during an early job, or a new `timeout` or `retry_for` during a job in its turn. The job was replaced but not cancelled. The new one queued behind it, and the deadline passed with no page.
- **Cause.** `WorkflowReads.dropRefutedJobs` did not compare the tool's definition, and `follow` retired none of the calls that it left behind.
- **Fix.** Both now drop the open jobs of any other definition.
- **Cost.** An edit that is undone no longer finds the first job still running.
- **What stays.** The job starts again, and an early one is dropped only when its turn comes.
- **Tests.** The last three of `RefutedJobTest`. The last is a control, and the others failed.
