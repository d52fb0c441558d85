# DU1. Expiry copied the store until the disk was full

Found by the tester of disks and history.

- **How it showed.** With no fault, a disk of the advised size filled when one workflow in 24 expired. The lone coordinator then waited for room for good.
- **Cause.** A round by age copied every file that held one expired record, while the last snapshot kept the originals. A replica that stopped for room kept those copies, and could not get as far as the restore that deletes them.
- **Fix.** `CopyRoom` bounds what a node copies between snapshots, by its budget and by the free space. At the bound, the shards that have copied take a snapshot, and the round goes on. Files with nothing left in them always go. A replica that lacks room deletes its working store, and a start deletes all of them before it writes anything. The note of damage stays.
- **Not chosen.** Counting each original until its last link has gone. That is exact, but one long backup would stop every shard's expiry.
- **Missed at first.** A tester read that the database's own copies asked for no room. With a budget full of receipts, a fifth of them expired, a test's stores took 1.9 times the budget. `DeadBlobs` now asks too, and what must wait pushes no history out.
- **Tests.** `CopyRoomTest`, and `FullDiskTest#aMachineThatHasFilledTheDiskGivesUpItsWorkingFiles`.
- **Cost.** A full store with expired records in every file needs up to eight snapshots, 15 s apart, where it took one.
