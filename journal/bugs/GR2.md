# GR2. After a cancel in `founding` and two replacements, the cluster could not grow

Found by the earlier tester of growth.

- **How it showed.** A later growth stayed in `founding`, and `recover` found no majority.
- **Cause.** That of [GR1](GR1.md). The groups kept their first members, and two of those were gone.
- **Fix.** Ending the founding is not enough, since a new group waits for every member. A group that is not founded holds nothing, so it now goes on by itself without a minority that is absent after a cancel, or has been removed. It is then repaired like any other.
- **Test.** `GrowthTest#afterACancelInFoundingACoordinatorCanLeaveAndTheClusterGrow`, where the coordinator does not return.
- **Still open.** A group that had lost its majority before the upgrade. `PlacementTest#aGroupThatLostItsMajorityBeforeItWasFoundedIsPlacedAnew` shows it. The way out is that for any lost majority: start an empty node with the id and the addresses of one that is gone, until it has left again.
- **Intended design.** To place the group anew is unsafe as it is: two old members that were only cut off could elect a leader, which the survivor would follow. So give each `Assignment` a generation, put it in the group's directory and in every message between replicas, and raise it when an unfounded group is placed anew. That needs format 5, and the generation must stay out of `Topology.toString` while it is null.
