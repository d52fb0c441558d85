# KB7. Refusals for a copy use up a read's retries (open)

- **Showed.** On real processes, another workflow's early read ran for 22 s, and its tool answered copies with 503. An optional step spent its 15 s on those, was excused, and was sent once more. That try got a true 502, and the step read as `null`. In `serial` mode it retried the 502, and had its reply in under a second.
- **Cause.** Only the last failure is asked about. The earlier ones stay charged, to `retry_for` and to a poll's `for`.
- **Untried.** Give the charged time back at the first excuse, up to a tenth of the time to a deadline. A new leader's "cannot tell" must not count, or a failover would double a true outage's retries.
- **Test.** `CopiesAcrossShardsTest.refusalsForACopyLeaveItItsRetries`, which is marked.
