# XP1: an early submit followed a 303 into a cache again

Found by the tester of the fixes in workers. It came from our fix of [VW1](VW1.md), and was never released.

- **Showed.** A submit was led to `/searches/checkout-5xx`, which passed for a job's address. The submit in its turn got the cached reply, and a healthy service was paged for.
- **Cause.** No address shows whether it names one job.
- **Fix.** That fix is undone.
- **Test.** `ToolCallerTest.norIsAJobsEarlySubmit`, seen failing.
- **Cost.** VW1 is open again.
