# F105. A replica that has stopped still writes its vote

Found by seed 3216 of `RandomFaultsTest`'s mixed runs, on a starved machine.

- **How it showed.** The test copied the disk of a node that had stopped, and `raft-meta.tmp` was renamed meanwhile. Such a write could also meet the next start's, or the deletion of those files.
- **Cause.** Ratis writes its vote under a lock that its close does not take. By reading, a probe or a piece of a snapshot that crossed the stop could write too.
- **Fix.** `Engine.close` ends by taking that lock. A `Gate` that is shut writes no file.
- **Test.** `LateWriteTest`, whose two stories failed without the fix. The probe has none.
- **Case.** It has none. The seed's threads race freely, so it does not replay.
- **Cost.** A piece of a snapshot is written under the lock that appends take.
