# S7. A power cut as a newcomer is admitted leaves no leader

Found by a review of that code, by a model.

- **How it showed.** Only the newcomer had synced the joint entry. All owed its log, and it never stood.
- **Cause.** Ratis starts no timer on a replica that is not in both halves of a joint entry. A member that leaves cannot stand either.
- **Fix.** A replica that the new half names starts its timer. `Sender` gives a member that leaves only what a majority of those who stay has synced.
- **Test.** Two stories of `MoveElectionTest`, which failed without the fix, and two variants of `model/members.pml`.
- **Case.** The third story of `election-after-a-move.patch` passed.
- **Cost.** A change whose commit needs the leaving member may take one heartbeat longer.
- **On the way.** The model first missed the second variant, because its leader could not lose an entry that it had sent. A leader that was elected in mid-change also went on sending to the member that had left, and could not take it back. `Engine.tend` now stops that, and a third story shows it. The rule for a member that leaves brought two faults of its own. Such a member seldom heard of its removal, which failed `aReplicaThatMovesAwayLogsNoError` in CI, so it is now told afterwards. The other is [F34](F34.md).
