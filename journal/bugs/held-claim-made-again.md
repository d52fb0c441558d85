# A held claim of a shared key was made again at each later hold

Read by a tester of the operator's tools.

- **How it showed.** In a story, a key was granted to a workflow that had completed. That one gave it back, so no write repeated, but the next writer waited, and the claim stayed on the heap for the whole term.
- **Cause.** A release judged a copy of the claim with a new time, so the original stayed among the held ones.
- **Fix.** It is taken out first.
- **Test.** `SharedKeyTest#aClaimThatWasHeldIsNotMadeAgainAtALaterHold`, which failed before.
- **Cost.** None.
