# F34. An empty member of a group that has grown is never refilled

Found by a tester of the fixes, a model. Another model traced the cause.

- **How it showed.** With one coordinator dead and another wiped, or with two wiped, the leader sent the empty member no entry, and the whole cluster stood still. The fix of [S7](S7.md) had brought this in.
- **Cause.** `Sender` held back any entry that leaves its follower out until a majority had it. The first entries of a group that began on one node leave the others out, and nobody else had them.
- **Fix.** Only an entry after the last that Ratis counts by is held back.
- **Test.** `GrownGroupTest`, whose two stories failed without the fix. Half the mixed runs of `RandomFaultsTest` now grow their group from one node.
- **Case.** `wiped-clean-restart-never-refills.mjs` held. `wiped-clean-restart-never-refills.mjs two` held. `recover-ignores-an-empty-node.mjs` held.
- **Cost.** None.
- **On the way.** Some 300 random runs had missed it, since they founded every group with all its members, as no real cluster is.
