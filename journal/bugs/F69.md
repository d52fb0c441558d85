# F69. A hedged read that was rightly rejected missed its deadline

Found by a tester of the fixes. It came with [F56](F56.md).

- **Showed.** A query got 422 after 6 s. It had been hedged, so it was run again alone, and the deadline of 10 s passed before the fallback page.
- **Cause.** No rejection of a hedged read decided anything.
- **Fix.** The rejection of the earliest open attempt decides, unless it is a 409.
- **Test.** `RetryTimeTest.anyOtherRejectionOfTheFirstAttemptFailsTheStepAtOnce`, which failed before.
- **Case.** The finder's script holds, 1 run of 1.
