# O1. A clean restart during a replacement stops a shard

Found by following the manual, which a model did.

- **How it showed.** One coordinator was dead and being replaced, and another got SIGTERM. One shard then waited for the dead one.
- **Cause.** The leader logged a change that could not commit without the stopping member, and that voided its farewell.
- **Fix.** `Steps` logs a step only when a majority before and after it has just answered as whole, and has not said that it is stopping. For a newcomer it asks again once that has caught up. A replica that stops says so first, and goes on acknowledging for up to 3 s while a change is open.
- **Test.** `ChangeNeedsAMajorityTest`, whose stories all failed without their fixes. `MembershipTest.aRemovalThatOnlyACutOffLeaderLoggedOverwritesNothing` now lets the leader's questions through its cut, or that removal would never be logged.
- **Case.** `operator/clean-restart-during-replacement.mjs` held.
- **Cost.** A round of questions before each step, and one more at each clean stop.
- **On the way.** Asking only before the newcomer catches up was not enough, since that can take minutes. The questions widened a race in `ReplacementTest.aRemovalThatNeverCommittedSparesNoAnswer`, which failed once: it took a follower's earlier lag for the joint entry. It now waits until there is none.
