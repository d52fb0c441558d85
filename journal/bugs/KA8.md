# KA8: after a lost majority, a new workflow wins a lock that another still holds

**Found by** a model that followed [KA2](KA2.md)'s cause to locks. It was shown in stories of one shard, and not on real processes.

**Cause.** A line that had lost an award gave the lock to the first that asked, or kept the winner behind others. A winner whose own end was lost ran again, at the end of the line.

**Fix.** After such a restore, a wish says whether its workflow has won. A winner goes to the head of the line, so the lock passes to no other while it runs.
Nobody else is awarded it while the restore's hold stands, which gives every shard time to resume and speak.

**Not built.** Taking the lock from one of two winners would stop a workflow between steps, or in a doubt. Both are from before the restore, so each of their writes asks a person.
A roll call of all shards would be exact where the hold is not, but one leaderless shard would stop every lock.

**Left.** A winner whose shard has no leader until after the release may find that the lock has been awarded. A holder that was lost whole frees its lock, though its last write may still be open.

**Test.** `LocksAfterALossTest`.
