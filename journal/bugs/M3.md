# M3. A removal takes the metadata group's majority

Found by the tester of the replicated core, a model.

- **How it showed.** Two of five coordinators were dead, and a living one was removed. The metadata group never had a leader again.
- **Cause.** Neither the placement nor the leader asked whether the members that would be left were alive.
- **Fix.** [O1](O1.md)'s check refuses the step. `Placement` starts no such move, so the removal waits until a coordinator is added, or the dead are removed too.
- **Test.** `ChangeNeedsAMajorityTest.aLivingMemberOfFiveIsNotRemovedWhileTwoAreDead` failed without the fix. `PlacementTest.aRemovalThatWouldLeaveNoLiveMajority...`: at first it passed without the fix, since the shards took every place for a move. It now fails without it.
- **Case.** `replicas/removal-takes-the-majority.mjs` held.
- **Cost.** Such a removal waits. A group that an older release has left in that state still needs the dead back.
- **On the way.** The first rule counted removed members as dead, and failed `threeGrowToTwentyFourAndShrinkBackInBalanceOverThreeZones`. A move that still has one gets a new aim, so they now count.
