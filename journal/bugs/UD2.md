# UD2. `recover` still left out a shard whose holders were empty or removed

Found by the tester of the fix of [TO4](TO4.md).

- **How it showed.** With one replica, wiped or removed, it said "No shard was waiting" and exited with 0.
- **Cause.** A live node with no replica spoke for no group, yet counted as a holder.
- **Fix.** It reports every group in use that has no leader, with its holders. A stray replica's "this replica has been replaced" had hidden those.
- **Test.** `ForcedRecoveryTest#aGroupWhoseHoldersAreSilentOrEmptyIsReported`.
- **Cost.** A group that was only electing is shown as resumed.
