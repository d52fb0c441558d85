# NR1. A throttled optional read used up its deadline

Found by a tester of the fixes of reads.

- **Showed.** A read with `on_error: continue` got a `Retry-After` of 45 s, after another runbook's guesses. It waited past a deadline of 30 s, and its page was lost.
- **Cause.** [CR6](CR6.md)'s fix gave it a minute more, whatever the deadline.
- **Fix.** Such a step gets a tenth of the time to the deadline at most.
- **Test.** `ThrottledByGuessesTest`.
- **With the fix taken out.** `thePageAfterItStillMeetsTheDeadline` fails in both rows, and the last test without the same rule for writes.
- **Cost.** Under a short deadline, guesses that spend a rate can still fail an optional read. Its workflow goes on, and that coordinator then sends the server no guess for ten minutes.
- **Cannot be helped.** The first such failure. Until its first 429, a server with a rate answers as one without, and a `Retry-After` past the deadline can be neither kept nor outlasted. Only a declared `max_rate` tells it in time.
- **Marked test.** `ThrottledByGuessesTest.andNoGuessTakesItAway`. It would pass if no such server got a guess, which would end guessing for most runbooks with a deadline. That was not built.
