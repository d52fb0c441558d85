# KA8: after a lost majority, a new workflow wins a lock that another still holds

**Found by** a model that followed [KA2](KA2.md)'s cause to locks.

**Cause.** A line that had lost an award gave the lock to the first that asked, or kept the winner behind others. A winner whose own end was lost ran again, at the end of the line.

**Fix.** After such a restore, a wish says whether its workflow has won. A winner goes to the head of the line, so the lock passes to no other while it runs.
Nobody else is awarded it while the restore's hold stands, which gives every shard time to resume and speak.

**Second fix.** That left two winners where a holder's end was lost. A lock passes only from a workflow that has ended, so the line keeps the last winner, and has the others cancelled with an error that names it.
Shards resume in any order, so a winner also sends nothing until its line has said, in this term, that it is the holder. Each of its writes needs a `resolve` anyway, and that is what gets refused.

**Not built.** To suspend the earlier winner would let it write later on reads from before the other's writes. A roll call of all shards would let one leaderless shard stop every lock.

**Left.** The order of wins is by two nodes' clocks, so of two within their skew the wrong one may go on, but never both. A holder that was lost whole frees its lock, though its last write may still be open.

**Test.** `LocksAfterALossTest`. With five coordinators and 40 locks that had each passed on once, 7 had two holders before, and none after.
