# O2. A refused node of an older release leads shards

Found by following the manual, which a model did.

- **How it showed.** A node came back with the first release after an upgrade. It came to lead 10 of 12 shards, and served none.
- **Cause.** Only the other links refused it. `Succession` counted the silence only of nodes that it had once heard.
- **Fix.** The replicas' greeting tells the build's format in its nonce, and each request is refused if that is below the cluster's. `Succession` counts a leader that it has never heard as quiet. A node that stops hands over to one that the mesh hears, if there is one.
- **Test.** A story each in `LinkTest`, `EarlyElectionsTest` and `EarlyElectionTest`: each failed with its part of the fix taken out.
- **Case.** `operator/refused-node-leads-shards.mjs` held. It waits for format 2, so a copy that waits for 3 was run.
- **Cost.** The nonce has 88 random bits, not 128. A leader that a new process has not heard within about 4 s is overthrown.
