# Refused guesses made an ordinary step count as bulk work

- **Showed.** A cold cluster at 1,700 workflows a second gave 25,596 answers of 429 for "more reads waiting than the cluster has room or time for", with idle cores and no wide step. Steps queued for up to a second on average.
- **Cause.** A step may start 32 calls before it is held to [the pace of bulk work](../bulk-pace.md). Each time that a guess or an early read asked for room counted as one, even if the guard then refused it. A cold guard refuses most.
- **Fix.** Such a call counts when it is sent.
- **Test.** `ReadRoomTest.guessesThatTheGateRefusesDoNotMakeAStepBulkWork`.
