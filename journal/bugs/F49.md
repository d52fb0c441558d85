# F49. The cluster's delays still used up `retry_for`

Found by a tester of the core, and by one of the operator's tools. It is what remained of [P1](P1.md).

- **Showed.** After 35 s with no worker, with no coordinator or under a hold, a write failed at its next 429. After the outage, so did a read.
- **Cause.** A write's time was extended only for an attempt's way to the tool and back. A read logged only a wait that had begun, so its next leader counted the outage.
- **Fix.** A write's time is extended by all that lies between its pause and its release, but for a wait at a limit that its tool declares. So it is for an attempt whose worker dies or falls silent. A read logs from when a next leader must count nothing. The checker also saw a read give up 650 ms early behind its own attempt, whose time now starts as the tool began on that.
- **Test.** `WriteRetryTimeTest`, `RetryTimeTest.aTimeWithNoLeaderUsesNoneOfIt` and `anEarlyAttemptThatWasSlowToReachItsToolUsesNoneOfIt`, which failed before.
- **Case.** The finders' scripts hold for a drained worker, an outage and a hold, 1 run each.
- **Cost.** A read that is retried logs a small record for each retry. A change of leader can lengthen its time by one attempt.
- **What went wrong.** At first a retry that queued behind its own abandoned attempt was excused too, and failed late. `InheritedRetriesTest` showed that.
