# D7. One unreadable sector keeps a replica down

Found by the tester of disks, a model.

- **How it showed.** One page gave EIO after a power cut. The replica tried for ever, and its shard waited for it.
- **Cause.** The damaged segment was copied, which met the same sector, and only wrong bytes counted as damage in the small files.
- **Fix.** All of them are read through `Sectors`, as in [D1-lead](D1-lead.md). A damaged segment is linked into `damaged/`, and its sound part is written anew.
- **Test.** Three stories of `BadLogDiskTest`, which failed without the fix, and one of `DataFormatTest`.
- **Case.** `disks/bad-sector.mjs` held. `disks/bad-sector.mjs vote` held. `disks/bad-sector.mjs members` held. `disks/bad-sector.mjs cluster` held. `disks/bad-sector.mjs ext4`, where the kernel gives the error, held in one run.
- **Cost.** About 3 s at a start for each such file.
