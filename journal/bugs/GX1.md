# GX1: `recover` exited with 0 while a shard had no replica

Found by the tester of [GO2](GO2.md)'s fix, and older than that fix.

- **Showed.** All coordinators were killed, and only those without shard 0 were started. `recover --accept-loss` resumed the metadata group, named no shard, and exited with 0.
- **Cause.** It answered as soon as all that it knew of had resumed. A restarted node learns of the shards from the metadata group.
- **Fix.** It goes on, within its 8 s, until a round has begun with the topology known.
- **Test.** `ForcedRecoveryTest.soIsAShardThatIsKnownOnlyOnceTheMetadataGroupHasResumed`, seen failing.
- **Cost.** Such an answer takes a second or two longer. If the topology takes over 8 s, only a second `recover` names the shard.
