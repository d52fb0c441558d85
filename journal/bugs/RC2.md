# RC2. A retry that met its own overdue attempt was sent 8,000 times

Found by a tester of the fixes.

- **Showed.** A step gave up on an attempt at its own `timeout`. The tool answered each retry with 409 for as long as that attempt ran.
- **Cause.** The fix of [CR3](CR3.md) gave that wait a backoff of 1 ms, and charged none of it to `retry_for`.
- **Fix.** Such a rejection is an ordinary failed try.
- **Test.** `ConflictTest.retriesThatMeetTheirOwnOverdueAttemptBackOffAndEndWithTheirTime`.

It was mended together with [RC1](RC1.md), which has the cost and the options that were not chosen.
