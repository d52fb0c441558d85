# F215. A new leader could grant a key's former spelling after it was called vacant

Found by the fixer of [F22](F22.md), a model, by reading.

- **Showed.** In a story only. A claim of format 3 finds the former spelling vacant, and goes on to the new one. The key's shard moves to a node that has not heard of the format, and grants the former spelling to a claim from another such node. Both page.
- **Cause.** The fence was in the leader's memory. A replica learns of a format from the entries that it applies, but a quiet shard may have none of format 3.
- **Fix.** Before its first `Vacant`, a shard logs `Fact.OldClaimsEnded`, which the store keeps. A leader that may not log format 3 yet answers once it may.
- **Test.** `VacantSpellingTest`, whose two stories failed before, and `StoredWritesTest` for the snapshot.
- **Cost.** One record of format 3 for each shard. Such a claim waits until the key's leader has heard of the format.
- **Not chosen.** Waiting out every node's lease would delay pages after each restart, since no node knows when the format rose.
