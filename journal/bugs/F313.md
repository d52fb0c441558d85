# F313. "gave up after N attempts" counted only the last leader's

Found by a review of the fixes.

- **Cause.** The log carried a read's retry time to the next leader, but not its count.
- **Fix.** It carries both.
- **Test.** `InheritedRetriesTest.itsErrorCountsTheAttemptsOfEveryLeader`, which fails without the fix.
- **Cost.** A stored field of format 3. An attempt that a leader makes just before it is lost may not be in the log yet, and is then not counted. Reads never wait for the log.
