# KN37. With one replica, expired records stayed beside damage

Known from the design of [history files](../history-files.md).

- **Cause.** A workflow's records are found through its table of contents, so damage there kept them for good. Damage anywhere in a file stopped it from being thinned.
- **Fix.** When thinning meets damage, `Orphans` releases every record that no workflow refers to. Thinning passes over damage.
- **Test.** `ErasedValuesTest#aSoleReplicaDropsAWorkflowWhoseContentsAreDamaged`.
- **Cost.** One walk over the shard's tables of contents for each round that meets such damage.
- **Missed at first.** A file whose damaged record was still needed stayed whole. Without the record, its workflow would pass for expired, and a copy with it would fail the next snapshot's check. From format 5 on, a sole replica writes a stand-in of the same length, which passes that check and fails every read. Three more tests in that class cover this.
- **A wrong first form.** A stand-in read as damage. But it can be backed up and restored on three replicas, and each leader that read it would have given up its files.
