# OT4. A slow backup filled a disk of the advised size

Found by a tester of the operator's tools.

- **How it showed.** A node at its budget took 1 GiB a minute, and a backup was read at 12 MiB/s. Half way through, every submission got 429.
- **Cause.** Two checkpoints, the rehearsal's and the real one, linked every file until the backup's end. So expiry freed nothing.
- **Fix.** The rehearsal's goes at once, and each other file once it is sent. The oldest history of all shards is sent first. A backup that is still too slow fails when 512 MiB are left, if it keeps expired files.
- **Tests.** `BackupTest#itKeepsNothingOnTheDiskThatItHasSent`, which failed before, and `BackupRoomTest`.
- **Cost.** Such a backup must be taken again, over a faster link.
