# G3. An early read's `Retry-After` was cut to `retry_for`

Found by the tester of commit and rollback.

- **Showed.** The page waited for all of `retry_for`, and the tool was then called inside its hour.
- **Cause.** `Call.retry` capped the pause, and a later failure overwrote it.
- **Fix.** The whole pause is kept, whichever attempt got it. If it outlasts the retry time, the step fails as its turn comes.
- **Test.** `RetryTimeTest`, which failed before. The original case holds.
- **Cost.** None known.
- **What went wrong.** The first fix also failed steps on refused guesses: [F19](F19.md). The simulator's rule 4 wanted a fresh refusal, and now accepts one whose pause outlasts the step's time.
