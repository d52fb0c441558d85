# F112. A node that returned during its replacement led nothing

Found by reading, as a lead from the fix of readiness during a move.

- **Would show.** A coordinator comes back after one of its replicas has been dropped, while the newcomer is stalled. It is handed no shard, not even by a sick leader, until that move ends.
- **Cause.** That replica is sent no entries, so it stays recovering. That rightly keeps the node unready, since no other may be stopped. But fitness to lead was the same test.
- **Fix.** Fitness is judged as if every open move had ended. `/readyz` is unchanged.
- **Test.** `ReadinessTest.onlyAReplicaThatStaysKeepsItsNodeFromLeading`. With the fix taken out of `allowsLeading`, it fails. No test shows that `Parts` calls that. It was not run on a cluster.
- **Cost.** None.
