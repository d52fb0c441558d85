# LA1: a lock's last winner was cancelled for one that had ended

**Found by** a tester, a model, who read the rule for [a lost majority](../lost-majority.md) and then showed it on five coordinators.

A lock passed from `a` to `b` to `c`. Two coordinators fell behind, one after the other, and two others lost their disks. The lock's shard went back to when `b` held it,
and `b`'s own shard to before `b` had heard of that. After `recover`, `c` was cancelled half-way, with no undo, and `b` ran again. That happened to 5 of 5 such locks,
and to none of 5 where both shards went back to the same moment.

**Cause.** Winners are ranked by the time in their own logs. The line took a holder with no such time for one that had won since the loss, which outranks all others.

**Fix.** The holder's ticket has the time of its award, and the restore under which that was made. Only an award since the loss outranks all.

**Left.** Wins from before the loss are compared by the cluster's clock, so two within its skew can be taken in the wrong order.

**Test.** `LocksAfterALossTest.anAwardThatOnlyTheLineRemembersDoesNotOutrankALaterWin`. On real processes all ten last winners now keep their locks.
