# Endless elections can keep calls from a limited tool

In a fault run on starved cores, elections kept failing, and a tool with `max_concurrency` got no call for 130 s while others were served. Its logs are gone, so this is a cause that fits, and not a proved one.

- **Shows.** In virtual time, the tool is idle, one shard has no leader, and the tool's keeper changes every 30 s. A call of a healthy shard still waits after 130 s. With a leader in every shard it waits 8 ms.
- **Cause.** Until every shard's leader has reported, a new keeper must suppose that an unheard node holds the whole limit. That lasts for a lease and a `timeout`, 47 s by default, and begins again with each keeper.
- **Harm.** Only time, though a deadline runs on. To grant sooner could break the limit.
- **Fix.** A keeper that has had nothing to share for a second logs when its wait ends, and later keepers wait only until then (`VacancyLog`). No place is granted until that note's removal has committed. So the wait is 47 s at most, however often keepers change, and a usual failover logs nothing.
- **Not chosen.** To log which nodes hold a lease would end the 47 s too, for a round of replication before each node's first call.
- **Tests.** `DeclaredLimitTest.norForMinutesWhileAnotherShardHasNoLeader`, and the next test for the note's removal. It has not been shown on real processes.
