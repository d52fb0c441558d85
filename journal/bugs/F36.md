# F36. A refused guess used up a poll

Found by a tester of the fixes.

- **Showed.** A guess at a poll got `Retry-After: 20`. The poll's `for` of 10 s passed in that pause, and a healthy service was rolled back.
- **Cause.** The fix of [F19](F19.md) waits out a guess's pause, and a poll's time runs meanwhile.
- **Fix.** A poll makes its own attempt in its turn.
- **Test.** `RetryTimeTest.aShedGuessUsesNoneOfAPollsTime`. The finder's script holds, 1 run of 1.
- **Cost.** That attempt falls inside the guess's `Retry-After`. Moving the poll's end would keep both promises, but a new leader would not know of the move.
