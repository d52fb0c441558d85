# UL1. Early reads pass half of a limit by retries, or one after another

Found by the tester of the last fixes. It is open, and is what [UC2](UC2.md)'s fix leaves.

- **Shows.** At a server limit of two, a hung early read and its retry took both places, and a list's second page never left. With a burst of four, three early attempts left the first step no token to retry with, and so did three healthy early reads. Serial mode paged each time.
- **Cause.** `EarlyReads.starves` counts the present plan's wants. It misses retries, abandoned attempts that keep a place, and the tokens of answered reads.
- **Fix.** None has been tried, for lack of time. It must count what a workflow's early attempts have taken, and be asked before each retry too.
- **Tests.** Those of `EarlyReadsAtALimitTest` that are marked UL1. They count tokens. None shows the case of places.
