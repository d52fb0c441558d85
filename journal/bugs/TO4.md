# TO4. `recover` left out shards that were waiting

Found by the tester of the operator's tools. An earlier tester had seen it name no silent node after a survivor's restart.

- **How it showed.** It said "No shard was waiting", and exited with 0, while all holders of a shard were dead. It did so too, in 2 of 2 runs, when a founder restarted after its newcomer had died.
- **Cause.** Only running replicas spoke for a group. And the last node's reason replaced the others', though it might be just `silent: []`.
- **Fix.** It reports groups with no live holder, replicas that cannot start, and every node's reason. Both cases now exit with 1 and name the node.
- **Not chosen.** Starting the founder's replica by force. Its disk may be old, and the newcomer would later overwrite it, as in [ND1](ND1.md). Removing the newcomer rules that out.
- **Not seen.** The earlier tester's exact output, in four tries.
- **Test.** `ForcedRecoveryTest`.
- **Cost.** It tries for 8 s before it reports such a group.
