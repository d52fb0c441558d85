# S2. One flipped bit in a snapshot empties a store, or keeps it down

Found by a review of that code, by a model.

- **How it showed.** With a bit flipped in RocksDB's `MANIFEST`, a replica led with an empty store, and a write was made twice. With one in `CURRENT`, it never started.
- **Cause.** A start checked sizes only, and RocksDB takes such damage for a torn tail.
- **Fix.** `Snapshot.open` checks the checksum of every file but the tables, whose blocks the store checks itself. [D2](D2.md)'s scrub reads those.
- **Test.** `RottenSnapshotTest.aFlippedBitIsFoundAfterAStart`, which failed without the fix.
- **Case.** `storage/flipped-manifest.mjs` held. `storage/flipped-manifest.mjs CURRENT` held.
- **Cost.** A start reads the small files. A sole replica with such damage now waits for a backup, even if the file held no data.
