# Expired receipts never left the disk of most shards

Suspected by a model that read `Expiry.clearIndex`.

- **How it showed.** With receipts that fill the budget and keep expiring, two of eight shards were cleared in each of eight rounds, and the others in none.
- **Cause.** An index is copied whole, and the first shards took the room in every round. One that had to wait kept no place, and asked for no snapshot.
- **Fix.** Those that wait go first, every 5 s, and have the others' snapshots taken.
- **What failed.** Putting them only ahead of the thinnings. `reclaim` then took the room.
- **Test.** `CopyRoomTest#everyShardGetsItsTurnAtThatRoomThoughReceiptsKeepExpiringInAll`.
- **Cost.** More snapshots on such a node.
