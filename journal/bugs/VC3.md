# VC3, XR1, XR3. A read fails on the early read of a run that has ended

Found by a tester of the core, and XR1 and XR3 by the tester of its fix. Both are models.

- **Shows.** A run fails while an early read of 8 s is open. Its resume, 2 s later, gets 409 or 423 for that copy, and fails. `serial` pages.
- **Cause.** Copies are followed within one run, and no gate counts a sure early read as a guess.
- **Tried, and undone (XR1).** fc0d99cc retried a 409 for a `timeout` wherever an earlier run could have read early. VC3's case then paged. We had expected a true 409 to a read to be rare and harmless to retry. But four retries emptied a bucket and lost a page, a notice left after 60 s instead of 1.4 s, and a check that was meant to fail passed later. It also missed a 423, and gave up after a tenth of a deadline (XR3).
- **Fix.** A leader follows every attempt to its end, whoever made it, and is [asked about copies](../asked-about-copies.md).
- **Tests.** `ConflictTest.anEarlyReadThatAnEndedRunHasLeftFailsNoOther` failed before. `a409StandsIfNoCopyCanHaveCausedIt` guards against XR1, whose cases end as in `serial` again.
