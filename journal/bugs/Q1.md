# Q1. A read was answered with another namespace's reply

Found by the tester of the operator's tools.

- **Showed.** After a shard resumed from an older replica, 9 to 12 of 120 workflows committed a reply that a worker still held for another workflow, and wrote on it.
- **Cause.** A call's id was its shard, term and a counter from 0, and the term had been used before.
- **Fix.** The counter starts at 1,024 times the leader's clock. A worker also refuses a known id with another version, and forgets its results when it hears of another cluster: see [Q2](Q2.md).
- **Test.** `WriteAttemptsTest.aTermThatComesAgainGivesNoCallAnOldName`, which failed before. Both original cases hold.
- **Cost.** An id takes about six bytes more.
- **What went wrong.** The first version of that test passed without the fix, since the submission had used up a number.
