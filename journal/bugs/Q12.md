# Q12. A sole founder waits for a removed coordinator

Found by the tester of the operator's tools, a model.

- **How it showed.** With `replicas: 1`, a restart of the founder after `members remove` stopped the cluster, and status blamed an election.
- **Cause.** The founder asks every address in its config before the metadata starts, and only the metadata knows of the removal.
- **Fix.** `RemovedSeeds` keeps those addresses in a file. Readiness and status give the metadata group's reason first, and also before it names any members.
- **Test.** `SoleReplicaTest`: it failed with the fix taken out.
- **Case.** `operations/founder-waits-for-a-removed-node.mjs` held.
- **Cost.** A new file, `removed-seeds`, which older releases ignore. The founder still waits for a coordinator that is dead and not removed, or was removed under an older release. It names the address.
- **On the way.** Waiting only for a while was dropped: the silent node may hold the metadata, if the founder was removed and has an old disk.
