# XR6: a retry waits for a later step's early read that hangs

Found by the tester of the last fixes. It came from our fix of [XR2](XR2.md).

- **Shows.** Every call hangs at a tool with two places and a `timeout` of 30 s. A page that `serial` sends after 5 s leaves after 21 to 65 s. No outcome was wrong.
- **Cause.** A retry is not charged while its workflow's early read holds the free place. That read's own early retry could take the place again and again.
- **Why the fix stays.** Without it the step fails, and its page is lost, behind a read that is only slow. Until the tool's `timeout`, the two look the same.
- **Fix, of the repeats.** Once a step has met its own `timeout`, no early read at that limit is retried until the step ends. In a story with two places, whose later step has `retry_for: 2m`, the first step failed after 91 s at a `timeout` of 30 s, and now does after 34 s. At 10 s, that is 31 s and 14 s. The tester's case was not run again on real processes.
- **Cost.** Such a retry waits also where the limit has room, at most until its own turn.
- **Left.** The wait for each early read's first attempt.
- **Not chosen.** To hold back first attempts too, or to apply [UL1](UL1.md)'s tenth with no deadline. The first attempt leaves before any sign of trouble, so every healthy run at a small limit would turn serial. And a step that hangs often enough fills nine tenths of any limit.
- **Tests.** `RetryBehindAnEarlyReadTest.thatReadsOwnRetryWaitsForTheStepIfTheyShareALimit` failed before. `andAnEarlyReadThatHangsDoesNotDelayThat` is marked.

## In 0.4

An early read is [an extra call](../extra-calls.md). It leaves the reserve free and is not retried, so this retry finds its place: `EarlyReadsTest.aLaterStepTakesNoPlaceThatAHungStepsRetryNeeds`.
One that left before the tool filled cannot be taken back, and a retry can still wait for it, once, for its `timeout`.
