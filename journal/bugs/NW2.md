# NW2: a job's early submit followed a 303 into a cache

- **Found by.** The tester of the workers' fixes, a model.
- **Showed.** Behind nginx, the read in its turn got the early submit's stale reply, and paged.
- **Cause.** The fix of [KN4](KN4.md) reached only calls that are no jobs.
- **Fix.** A submit follows the same rule. Polls and fetches name their own job.
- **Cost.** Such a job starts [again](VW1.md) in its turn, unless its tool is `uncached`.
- **Test.** `ToolCallerTest.norIsAJobsEarlySubmit`.
