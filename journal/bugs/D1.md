# D1. A failed sync leaves a hole in the log

Found by the tester of disks, a model.

- **How it showed.** One sync failed on each of three disks, at different times. After a reboot, 20 of 20 workflows that had completed later were gone, and wrote again.
- **Cause.** Linux keeps the pages of a failed sync as clean. The restarted replica read them back from memory, synced nothing, and appended after them.
- **Fix.** Every start writes the sound part of the open segment to a new file, syncs it, and renames it into place. The bytes that are written are the ones that were checked, in memory.
- **Test.** `BadLogDiskTest.theOpenSegmentIsWrittenAndSyncedAnew`, which failed without the fix. It watches the new file and its sync; only the case makes a sync fail.
- **Case.** `disks/failed-sync.mjs` held. So did its variants `ext4` and `xfs`, where the kernel fails the sync: no page was lost, and all 20 workflows were there. Each ran once.
- **Cost.** Up to 2 MiB and a rename for each replica at each start. Not timed.
