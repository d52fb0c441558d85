# A damaged index passed for a later release's, and stopped all backups (fixed)

- **Found by** a tester, on a real coordinator and SeaweedFS, in two runs of two. An index that was only cut short did no harm.
- **What happened.** The last backup's index was overwritten with zeros. No backup was made again, and the log said "Upgrade this node". `restore` stopped with the same words, though the backup before was whole.
- **Cause.** An index's first byte is its format, and any value but the six known ones was taken for a later release's. Each backup reads the last one's index, and since [MB3](MB3.md) each cleaning reads them all.
- **Fix.** A cluster can read all that it has written, so to it such an index is damaged. Only `restore` can meet a later release's, and it also wants the second byte that the codec writes. An index whose id is not its name is damaged too.
- **Tests.** Three in the bucket's `DamageTest`. The two that show the bug failed without the fix.

**Left.** An index has no hash. If its first byte alone has risen, `restore` still asks for an upgrade, and `--before` gets past it.
