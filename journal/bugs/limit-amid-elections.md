# Endless elections can keep calls from a limited tool (open)

In a fault run on starved cores, elections kept failing, and a tool with `max_concurrency` got no call for 130 s while others were served. Its logs are gone, so this is a cause that fits, and not a proved one.

- **Shows.** In virtual time, the tool is idle, one shard has no leader, and the tool's keeper changes every 30 s. A call of a healthy shard still waits after 130 s. With a leader in every shard it waits 8 ms.
- **Cause.** Until every shard's leader has reported, a new keeper must suppose that an unheard node holds the whole limit. That lasts for a lease and a `timeout`, 47 s by default, and begins again with each keeper.
- **Harm.** Only time, though a deadline runs on. To grant sooner could break the limit.
- **What a fix needs.** The keeper's log would have to say which nodes hold a lease. That is a round of replication before each node's first call.
- **Test.** `DeclaredLimitTest.norForMinutesWhileAnotherShardHasNoLeader` is marked.
