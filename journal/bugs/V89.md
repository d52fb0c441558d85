# V89: each new leader spares a read's 429s for another minute

Found by the checker's whole run. It is **open**.

- **Showed.** A read with 15 s of `retry_for` was tried 39 times in 152 s, across several changes of leader. The manual allows a minute more, and the cluster's own delays.
- **Cause.** `ReadRetries.crowdedSince` is not logged. A fix adds it to `Progress.Retry`, which is a stored format.
- **Test.** `StretchedTimesTest.aNewLeaderDoesNotStartThatMinuteAgain`, marked. The same story with one leader passes.
