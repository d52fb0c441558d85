# V89: each new leader spares a read's 429s for another minute

Found by the checker's whole run.

- **Showed.** A read with 15 s of `retry_for` was tried 39 times in 152 s, across several changes of leader. The manual allows a minute more, and the cluster's own delays.
- **Cause.** `ReadRetries.crowdedSince` was not logged.
- **Fix.** From format 5, `Progress.Retry` holds how much of the minute is used.
- **Not chosen.** To log when it began. An outage would then use it up.
- **Tests.** `StretchedTimesTest.aNewLeaderDoesNotStartThatMinuteAgain`, which failed before, and the next. The checker's whole run was not repeated. On real processes, with coordinators killed in turn, three such reads ended within 42 s, which is too soon to test the bound.
- **Cost.** One log write for each spared failure. No speculation is lost.
