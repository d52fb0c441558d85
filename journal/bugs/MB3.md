# A damaged backup counted among the kept, and spoiled later ones (fixed)

- **Found by** a tester, on real processes.
- **What happened.** With `keep` 2, somebody deleted an object that only backup 2 needed. Backup 3 then deleted backup 1, and one whole backup was left.
  A chunk whose bytes had changed was worse: every later backup named it, and `restore` failed on each without saying which was whole.
- **Cause.** The cleaner counted backups by their names, and nothing but a restore ever read a chunk.
- **Fix.** There is one notion of a sound chunk: it is listed, and has no marker of damage. Uploads, the check before an index, and the count of `keep` all use it.
  After each backup, `Scrubber` reads some chunks back and marks the damaged. `restore` trusts no marker, and reads a backup whole before it chooses it.
- **Tests.** `UploadTest.aBackupThatIsNoLongerWholeIsNotAmongTheKept`, the bucket's `DamageTest`, and `BucketTest`.

| Option | Why not, or why |
| --- | --- |
| Read every kept backup's recipes at each cleaning | 624 GETs at the defaults, and 130,000 at the largest `keep`. |
| Remember the findings while a digest of the listing stays the same | Chosen. A cleaning judges two backups. A new leader judges 500 each time, and deletes nothing until it knows all. |
| Compare ETags | They show an overwrite but no decay, and some servers list none. |
| Read every chunk at each backup | A bucket of 100 GiB would cost 28 TiB a day. The reading is held to 10 GiB a day. |
| Delete a damaged chunk, so that it is simply missing | A proxy that garbles replies would make Forkline destroy good backups. A wrong marker only costs an upload. |
| Let `restore` fail at the damage, and name an older backup | No second download, but one founder may fail after another has finished, and `up --restore` has no `--before`. So the first machine reads the backup twice. |

The first version had the cleaner throw when its own backup was not whole. `RivalsTest` showed that a late cleaner sees that with no damage, once its backup has been cleaned away. Now only a round that is still wanted reports it.

On real processes and SeaweedFS, with `keep` 2 and a backup every 10 s, a chunk that all backups shared was overwritten. The next backup found it, warned and deleted nothing. The one after was whole, the last was restored, and the marker left with its chunk.
The time that the second reading adds to a restore was not measured.

**Left.** Changed bytes are unseen until their turn comes. If that takes longer than `keep` backups, as in a bucket of over 1.7 GiB at the defaults, whole backups can be deleted meanwhile, and there is none until the chunk has been found and sent again. `UnreadDamageTest` is marked.
An object that a server answers with an error is marked like any other, but stops a `restore` that needs it, which cannot tell that from an outage. `--before` gets past it.
