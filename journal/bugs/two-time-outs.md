# A right guess that hung cost an optional step two time-outs

Found by reading the code, while early reads became [extra calls](../extra-calls.md). It is in 0.3 too.

- **Showed.** In a story with a deadline of 8 s, an optional step's guess hung for its `timeout` of 5 s. The step then made its own attempt, and the page after it never left. A serial run pages after 5 s.
- **Cause.** No failure of a guess counted, but for a [slow rejection](UL4.md).
- **Fix.** Any failure counts once an optional step has waited a tenth of the time to its deadline, as for an early read.
- **Test.** `EarlyReadsTest.anOptionalStepDoesNotWaitOutTwoTimeOutsUnderADeadline`, whose row for guesses failed before.
- **Cost.** Such a step can go on without an output that a second attempt would have brought.
