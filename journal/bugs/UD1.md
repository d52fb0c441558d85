# UD1: ending a clock's lead reopens closed keys, which swallow pages

**Found by** the tester of the fixes in the cluster. Of three incidents, one paged.

**Cause.** A receipt stays for up to 8 minutes after its window. Once the time had been set back, it lay in the future, and covered every claim until then.

**Fix.** A receipt from over 10 s ahead is of unknown age. Its key is free if its window had closed by the time that this node saved in its last run, or if a whole window has passed since this leader began. Otherwise the next write is not sent or shared, and a person is asked.
We did not take every such key for free. A backup from clocks that ran fast gives the same receipt, and its window may still be open.

**What failed.** The first fix always asked, so the tester's case still paged once for three incidents. So did the leader's own age alone, since the next incident came within a window of the restart.

**Test.** `StretchedTimesTest.aReceiptFromALeadThatWasEndedSwallowsNoPage`, seen failing, and `nobodyIsAskedIfAWholeWindowHasPassedBeforeOrSince`. The tester's case now passes, with one replica and with three.

**The second fix.** A key that nobody used until the time had caught up held once more. Now a new leader [logs new dates](../two-bounds-of-a-window.md#receipts-from-before-the-time-was-set-back) for such receipts. `StretchedTimesTest.norOnceTheTimeHasCaughtUpWithIt` tests it.

**Cost.** One doubt for each key that neither rule frees.
