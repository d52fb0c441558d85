# KB7. Refusals for a copy use up a read's retries

- **Showed.** On real processes, another workflow's early read ran for 22 s, and its tool answered copies with 503. An optional step spent its 15 s on those, was excused, and was sent once more. That try got a true 502, and the step read as `null`. In `serial` mode it retried the 502, and had its reply in under a second.
- **Cause.** Only the last failure was asked about. The earlier ones stayed charged, to `retry_for` and to a poll's `for`.
- **Fix.** The question now names the span in which the read's refusals were charged. Each shard says for how much of it an extra or lost copy ran, and the read gets that time back, with a fresh backoff.
  It does so even if its last failure is true or is a time-out, whose question awaits no copy. An optional step under a deadline still has only a tenth of the time.
  A charge is settled once, and extra calls are barred from the first question on, so the retries end. A new leader's "cannot tell" gives nothing back.
- **Not chosen.** Neither was built. To give all back at the first excuse misses a copy that ends just before the last try, and doubles an outage's retries for a copy of a millisecond. To ask at every failure costs each passing 502 a message to every shard.
- **Costs.** Copies that run side by side are added up, and a lost one counts for its whole `timeout`. So a true outage beside them fails its step up to one `retry_for` later.
- **Left.** A shard gives nothing back for a copy that it has forgotten: one that ended under an earlier leader, or 8,192 attempts ago. Nor is a read asked about whose time ends in a limit's queue, behind its own overdue attempt, or while its pool has no worker.
- **Tests.** In `CopiesAcrossShardsTest`, `refusalsForACopyLeaveItItsRetries` and those after it. They catch the planted `charge-a-copys-time`.
