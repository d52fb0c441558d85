# D4. A leader with a damaged store won every election

Found by the tester of disks.

- **How it showed.** After one flipped bit, a shard answered nothing for 60 s, through about 90 elections.
- **Cause.** The leader only resigned. Its replica would have refilled after a failed apply, which never came.
- **Fix.** Every read that meets damage stops the replica and sets its files aside. After a read error, the file is read again for 3 s, and only a lasting bad sector counts. A replica with no other copy keeps its files, and only that read fails.
- **Test.** `DamageTest`, `RottenStoreTest`. Both fail with the fix taken out. Only the case shows a bad sector.
- **Case.** `damaged-leader-keeps-the-shard` holds, and so does its `sector` variant, 1 run each. That case restarts the node, so the scan at a start can pass it too. A tester's script flips the bit under a running leader. It failed on a build that had only the store's half of the fix, as did the scripts for D3 and for a backup of such a store; all three pass on the whole fix, 1 run each.
