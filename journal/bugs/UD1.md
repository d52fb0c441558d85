# UD1: ending a clock's lead reopens closed keys, which swallow pages

**Found by** the tester of the fixes in the cluster. Of three incidents, one paged.

**Cause.** A receipt stays for up to 8 minutes after its window. Once the time had been set back, it lay in the future, and covered every claim until then.

**Fix.** A receipt from over 10 s ahead is of unknown age. The next write is not sent or shared, and a person is asked.
We did not take the key for free. A backup from clocks that ran fast gives the same receipt, and its window may still be open.

**Test.** `StretchedTimesTest.aReceiptFromALeadThatWasEndedSwallowsNoPage`, seen failing. The tester's case wants three pages with nobody asked, and so still fails.

**What is left.** If nobody uses such a key until the time has caught up, it holds once more for its window. The manual's steps now leave only those that are kept longer, as after a resolve.

**Cost.** One doubt for each such key.
