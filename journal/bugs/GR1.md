# GR1. After a cancel in `founding`, a removed coordinator never left

Found by the earlier tester of growth.

- **How it showed.** Every group in use moved off the coordinator, and it stayed "leaving".
- **Cause.** The order had placed the new groups, and only a `founding` that succeeded marked them as founded. Such groups never move, and still count as held.
- **Fix.** Founding now ends even if the growth has. That also covers a growth that is abandoned for a full disk, a smaller growth after a cancel, and a cluster that was left so by an earlier release.
- **Not chosen.** Taking the groups out again. A replica knows only its group's number, so a leftover one could join the next founding.
- **Test.** `GrowthTest#afterACancelInFoundingACoordinatorCanLeaveAndTheClusterGrow`.
- **Cost.** A cancel no longer spares the nodes the empty replicas that had not been made yet.
