# M7. A replaced coordinator that returns with a higher term is never taken back

Found by the tester of the replicated core, a model.

- **How it showed.** It was cut off just as it was handed a shard. On its return, the move back failed every 30 s.
- **Cause.** A replica that is told to stand skips the pre-vote in every round, so its term rose. Ratis's leader ignores a higher term from a newcomer.
- **Fix.** The leader steps down to any higher term. A forced candidacy ends once its first round is over.
- **Test.** `MoveElectionTest.aFormerMemberWithALaterTermIsTakenBack` and `StalledReplicaTest.anOrderToStandDoesNotRaiseTheTermForEver`, which failed without the fix.
- **Case.** `replicas/returns-with-a-higher-term.mjs` held.
- **Cost.** One election when such a node is taken back.
