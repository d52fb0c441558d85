# D2. A shard whose last copies are damaged starts again empty

Found by the tester of disks, a model.

- **How it showed.** Two replicas had a flipped bit in their snapshots, and the third got an empty disk. A completed workflow read 404, and its write was made twice.
- **Cause.** Each leader set its files aside as it sent them, learned the members back from the empty replica, and three empty answers made a poll.
- **Fix.** A replica notes in `held` where the files ended that it sets aside, and accepts no poll that ends before that (`Past`). So half a refill does not serve either. The same holds when damage cuts whole segments off a log. `recover` can go on from less, but never from nothing. An empty replica with that note introduces nobody. `damaged/` stays until a leader is found. `Scrub` reads the tables after each start and every six hours, so that damage is found while sound copies remain.
- **Test.** `LastCopyTest`, of which two stories failed without the fix, `RottenSnapshotTest`, and `BadLogDiskTest.whereALogEndedIsNotedIfDamageCutsOffLaterSegments`.
- **Model.** With `SET_ASIDE`, `model/recovery.pml` lets any of three replicas lose its log and note where it ended. It finds no error in 1,420,952 states. It fails without the note, and if the note goes before the replica is whole. It keeps their terms, and mixes in no wiped disk.
- **Case.** `disks/shard-starts-empty.mjs` held. `disks/shard-starts-empty.mjs blob` held. The shard answered from its data.
- **Cost.** A shard with no sound copy waits. With two replicas, one that is damaged and alone had the last, uncommitted entry needs `recover`. The scrub reads at up to 32 MiB/s. `held` is a new file, which older releases ignore.
- **On the way.** A bound at `joined` was dropped: that entry may never have committed, so a power cut could leave all waiting. The scrub first stopped its replica at once, which would take a shard down while another member was away; it now waits until the others can spare it. One story first failed for a fault of its own: it dropped the heartbeats that lead to an introduction. Another, of the scrub's wait, failed twice on a busy machine, because the others could rightly spare a replica that was still recovering. They now lack entries that it has.
