# NR4. A 409 for another's guess failed a poll, or a step with a short `timeout`

Found by a tester of the fixes of reads.

- **Showed.** Another workflow's wrong guess ran for 12 s. A step with a `timeout` of 3 s failed on its 409, and a poll had one round.
- **Cause.** The wait for that copy went by the step's time, and counted against the poll.
- **Fix.** It goes by the tool's `timeout`, unless the step is optional, and moves the poll's end.
- **Test.** `ConflictTest.theWaitForAnothersGuessTakesNoneOfAStepsOwnTime`.
- **Cost.** A true 409 beside guesses fails such a step later.
