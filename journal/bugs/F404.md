# F404. A late Retry-After ended a write's retries

Found by a tester of the fixes. It came with [F314](F314.md).

- **Showed.** A worker was paused for longer than `retry_for`, with a 429 and `Retry-After: 1` in hand. The resend was waiting at a limit when that report came. The page went into doubt, and under `on_doubt: continue` was never sent.
- **Cause.** The time for which a write is due was given back to its retry time only as it left, so the pause was judged against an end that had passed.
- **Fix.** That time is given back before the pause is judged.
- **Test.** `WriteRetryTimeTest.theWaitForThatRefusalUsesNoneOfItsRetryTime`, which failed before.
- **Case.** The finder's script holds, 1 run of 1.
- **Cost.** In that case a wait at the tool's own limit does not use up `retry_for` either.
