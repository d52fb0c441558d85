# M4. A replica that was moved back is deleted

Found by the tester of the replicated core, a model.

- **How it showed.** A coordinator was removed and let back in while its links lost packets. With one replica, shards were on no disk at all. With more, they waited for it after the next restart.
- **Cause.** `Mover` deleted by its own copy of the topology, which can lack a move. The tombstone then kept the replica out until the log had grown.
- **Fix.** `Strays` leaves alone a replica that has a leader. Otherwise it asks, stops the replica, asks again, and deletes it only on that second answer. `Departures` answers after a round of the metadata group, from a current copy. Without proof the replica runs on as the same incarnation. A node that a current copy names as a member joins again despite its tombstone.
- **Test.** `StrayReplicasTest` and `RemovalTest`. They use the new calls, so they were run against the fix with its checks taken out: six of their seven stories then failed.
- **Case.** `replicas/stray-is-taken-back.mjs` held. `replicas/stray-with-three-replicas.mjs` held.
- **Cost.** Two rounds of the metadata group for each deletion. A removed coordinator keeps its old replicas while the metadata leader runs an older release.
- **On the way.** A metadata group that an older release has left waiting for such a tombstone has no current copy to go by. By reading, it needs `recover`.
