# VW5. A job that an edit had replaced ran to its end

Found by a tester of the workers, a model. It is what [UL2](UL2.md)'s fix left.

- **Showed.** A job's `body` was edited 2 s into 15. The new job began only at 15 s, and the deadline passed with no page.
- **Cause.** Nothing woke the workflow. UL2's stories passed because their planner wakes it every millisecond.
- **Fix.** The look that ends a pause after an edit also watches jobs in their turn, once a second.
- **Not chosen.** To wake it for any edit. A new `timeout` would then replace a job whose reply still counts.
- **Tests.** The last two of `RefutedJobTest`, with that planner off. In the tester's case the new job began at 2.8 s, and paged.
- **Cost.** One alarm a second for each workflow that waits for a job.
