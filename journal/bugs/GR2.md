# GR2. After a cancel in `founding` and two replacements, the cluster could not grow

Found by the earlier tester of growth.

- **How it showed.** A later growth stayed in `founding`, and `recover` found no majority.
- **Cause.** That of [GR1](GR1.md). The groups kept their first members, and two of those were gone.
- **Fix.** Ending the founding is not enough, since a new group waits for every member. A group that is not founded holds nothing, so it now goes on by itself without a minority that is absent after a cancel, or has been removed. It is then repaired like any other.
- **Test.** `GrowthTest#afterACancelInFoundingACoordinatorCanLeaveAndTheClusterGrow`, where the coordinator does not return.
- **Missed at first.** A group that has already lost its majority, as one that an earlier release left so. From format 5 on, it is placed anew with the next generation.
- **Why a generation.** Two old members that were only cut off could elect a leader, which the survivor would follow. The generation is in the upper bits of the group's number, so it names the directory and is in every message, and no message changed. Nobody takes a copy, or a report of headway, from a node that may not know of it.
- **Not chosen.** Refusing removed nodes by their ids. They can be readmitted, and a node that has just started does not know who is removed.
- **Its tests.** `GrowthTest#aGroupThatLosesItsMajorityInFoundingIsFoundedAnew`, `GenerationTest` and `PlacementTest`. On real processes, a cluster that 76b0e516 had left in `founding` was upgraded and then grew twice, while its two removed nodes came back (2 of 2 runs).
