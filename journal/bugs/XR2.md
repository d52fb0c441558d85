# XR2. A retry ran out of time behind its own workflow's early read

Found by the tester of [UL1](UL1.md)'s fix, a model. It is older than that fix.

- **Showed.** Of two places, a step's hung attempt had one, and a later step's early read the other. The step failed after one attempt. `serial` paged.
- **Cause.** The whole wait was charged to the step's own abandoned attempt.
- **Fix.** None of it is charged while a later step holds a place under that limit. An optional step has that only for a tenth of the time to a deadline.
- **Not chosen.** To apply UL1's shares to workflows with no deadline, which lose nothing by a wait.
- **Test.** `RetryBehindAnEarlyReadTest`. The tester's cases end as in `serial`.
- **Cost.** The retry still waits for that read: 20 s in those cases, where `serial` retried after 1.2 s. No speculation is lost.
