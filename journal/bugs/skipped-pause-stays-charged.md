# A pause that was skipped stayed charged (fixed)

Found by simulator seeds 30016574, 30072587, 30126300, 30135911 and 30172044, of 250,000.

- **Shows.** An optional read in a workflow with a `deadline` is refused, and a copy may be the cause. It then gives up before its `retry_for` is over: after 0.65 s of 1 s in the worst seed. The workflow goes on without a reply that the serial run might have got.
- **Cause.** A pause is charged as it begins. Once the copy is over, the charges are given back and the rest of the pause is skipped. But such a read gets back at most a tenth of the time to its deadline, and the whole pause was skipped all the same. So it paid for time that never passed.
- **Fix.** A pause is shortened by no more than was given back. To give back all of the skipped rest would also do, but a `Retry-After` is waited out anyway, and the read could then run past its share of the deadline.
- **Tests.** `CopiesAcrossShardsTest.anOptionalReadUnderADeadlineGetsItsWholeRetryForAfterACopy`, and the five seeds in `SimulationTest`.
