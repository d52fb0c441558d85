# GO2: `recover` said that nothing was waiting, with every disk empty

Found by the tester of the operator's tools. It is what the fixes of [TO4](TO4.md) and [UD2](UD2.md) left.

- **Showed.** With no replica of the metadata group anywhere, `recover --accept-loss` printed "No shard was waiting." and exited with 0.
- **Cause.** Groups with no holder were found in the topology, which comes from that very group.
- **Fix.** A node with no topology reports the metadata group, if that has no leader and no replica has spoken for it.
- **Test.** `ForcedRecoveryTest.aClusterOfEmptyDisksIsReportedThoughItKnowsNoGroups`, seen failing.
- **Cost.** That answer takes the 8 s in which empty nodes may still join.
