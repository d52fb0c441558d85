# F76. Limited tools hang when only a worker remembers a lost term

Found by a tester of the fixes, a model. It is what remained of [F46](F46.md).

- **How it showed.** Every coordinator restarted, one with an older disk, while a worker ran on. Half of the new workflows at limited tools never took a step, and `status` exited with 0.
- **Cause.** A worker tells each new leader the terms that it knows, and that node's limits then wait for leaders in those terms. `UsedTerms` knew only what beats had claimed since the node started, so nobody had the shard skip them.
- **Fix.** `UsedTerms` also holds each claim against the newest term that the limits know, whoever told them. It now sees its own node's claims too, since the shard and the limit may be on one node.
- **Test.** `UsedTermsTest`, two tests. Both fail with that comparison taken out.
- **Case.** `worker-remembers-a-lost-term.mjs` held, and so did its variant `three`. The runs without the fix are the tester's.
- **Cost.** One election for each such shard. Nothing new is sent or stored.
- **On the way.** Of 52,000 seeds, 50789 failed: a workflow that was set aside left a write in doubt. The simulator runs none of the changed code.
