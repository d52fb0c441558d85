# S8. One failed write of the vote ends a replica's elections

Found by a review of that code, by a model.

- **How it showed.** A replica could not create a file as it stood. It stayed a candidate, and its group never had a leader.
- **Cause.** Ratis's `LeaderElection` logs the error and ends, and no timer runs for a candidate.
- **Fix.** `Elections.endStuckCandidacy` makes a follower of a candidate whose election has ended or never began. It logs the error, and writes the term as soon as it can.
- **Test.** `StalledReplicaTest.aCandidateThatCouldNotWriteItsVoteStandsAgain`, for the timer and for an order to stand. Both failed without the fix.
- **Model.** In `model/members.pml`, any candidate may give up.
- **Case.** The story of `failed-vote.patch` passed.
- **Cost.** None.
- **On the way.** Starting the replica again as after a crash was dropped. The leader is often dead just then, and the shard would wait for it.
