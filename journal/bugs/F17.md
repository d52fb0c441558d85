# F17. After an upgrade is taken back, a cluster of five removes no coordinator

Found by the second tester of the operator's tools, a model.

- **How it showed.** A new leader of the metadata had grown that group to five. Back on the first release, `members remove` said that each shard had 5 replicas.
- **Cause.** The placement grew the group whatever the format. The first release never shrinks one, and takes the largest for the size of all.
- **Fix.** It grows past the shards' size only from format 2.
- **Test.** `PlacementTest.theMetadataGroupStaysAtThreeWhileTheFirstReleaseMayComeBack`, which failed with the fix taken out.
- **Case.** `rollback-keeps-five-metadata-replicas.mjs` held.
- **Cost.** During an upgrade from the first release, the metadata group survives one failure, as it did before.
