# UL3. Failed early attempts use up what their own turn or a later step needs

Found by the tester of the last fixes. It is open.

- **Shows.** A tool with a burst of four answered 503 for 6 s. Early retries emptied its bucket, so the turn at 8 s had no token, and the deadline passed with no page. At a server limit of two, a hung early attempt and that of the turn left the page no place. Serial mode made one call, and paged.
- **Cause.** `ReadRetries.failedEarly` retries for all of `retry_for`, whatever the limit has left. The turn then makes its own attempts beside abandoned ones. `EarlyReads.starves` looks at no later step.
- **Fix.** None has been tried, for lack of time. It needs the same count as [UL1](UL1.md). To forbid early retries would leave the case of places.
- **Test.** That of `EarlyReadsAtALimitTest` which is marked UL3. It counts tokens. None shows the case of places.
