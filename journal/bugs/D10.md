# D10. A flipped format number is taken for a newer release

Found by the tester of disks, a model.

- **How it showed.** After one bit flipped in `members`, the store's label or `format`, the node asked for an upgrade for good.
- **Cause.** The number was outside every checksum that was consulted.
- **Fix.** `Disk.read` counts another number as damage, and [S2](S2.md)'s check covers the store's label. `DataFormat` keeps a sealed copy, which is raised first, and believes it if the label is one bit away. Every later release must raise that copy.
- **Test.** `BadLogDiskTest.aFlippedFormatNumberIsDamageLikeAnyOther` failed without the fix. `DataFormatTest`: its flipped bits failed with the old class. `StoredFormatTest`'s snapshot of a newer format now has the checksum that a newer release would give it.
- **Case.** `disks/flipped-format.mjs` held. `disks/flipped-format.mjs label` held. `disks/flipped-format.mjs store` held.
- **Cost.** A new file, `format.sealed`, which older releases ignore.
