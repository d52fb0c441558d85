# UL3. Failed early attempts use up what their own turn or a later step needs

Found by the tester of the last fixes.

- **Showed.** A tool with a burst of four answered 503 for 6 s. Early retries emptied its bucket, so the turn at 8 s had no token, and the deadline passed with no page. At a server limit of two, a hung early attempt and that of the turn left the page no place. Serial mode made one call, and paged.
- **Cause.** `ReadRetries.failedEarly` retried for all of `retry_for`, whatever the limit had left. The turn then made its own attempts beside abandoned ones. `EarlyReads.starves` looked at no later step.
- **Fix, tests and cost.** Those of [UL1](UL1.md), whose tenth holds whether or not an earlier step shares the limit.
