# T1. A step outwaited its own `timeout`

Found by `bin/test` on 2 cores.

- **Showed.** A retry queued behind its own hung call for the tool's five minutes.
- **Cause.** The retry time began only at a confirmed attempt's failure, and a new leader saw the hung call as a stray.
- **Fix.** It begins when a retry queues behind a fresh abandoned attempt of any kind. That attempt is logged.
- **Test.** `RetryTimeTest` and `InheritedRetriesTest`, which failed before. The original case holds.
- **Cost.** A call that is older than `fresh_for` at its turn fails no step, so the step waits for its place.
- **What went wrong.** The first fix took a shared read's lost time off twice, which seed 34 showed.
