# KN37. With one replica, expired records stayed beside damage

Known from the design of [history files](../history-files.md).

- **Cause.** A workflow's records are found through its table of contents, so damage there kept them for good. Damage anywhere in a file stopped it from being thinned.
- **Fix.** After such an expiry, `Orphans` releases every record that no workflow refers to. Thinning passes over damage, and fails only if a record that is still needed is missing from the copy.
- **Test.** `ErasedValuesTest#aSoleReplicaDropsAWorkflowWhoseContentsAreDamaged`.
- **Cost.** One walk over the shard's tables of contents for each round that meets such damage. A restart between that round and the walk forgets it.
- **Still open.** A file whose damaged record is still needed stays whole until that workflow has expired. `ErasedValuesTest#whatHasExpiredLeavesAFileThatHasSuchARecord` shows it. Without the record, its workflow would pass for expired, and a copy with it would fail the next snapshot's check. It needs a sound record that says "lost", which is a new format.
