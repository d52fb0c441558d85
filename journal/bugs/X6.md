# X6. A wait for room used up `retry_for`

Found by a stress test.

- **Showed.** Eight reads failed without a retry after their replies had waited in their sockets.
- **Cause.** As [P1](P1.md).
- **Fix.** As P1: the wait is no part of the time that the worker reports.
- **Test.** `RetryTimeTest`, which failed before. The original case holds.
- **Cost.** None known.
