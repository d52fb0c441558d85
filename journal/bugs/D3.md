# D3. A rotten file was copied to every refilled replica

Found by the tester of disks.

- **How it showed.** One flipped bit in a blob file ended on all three replicas.
- **Cause.** A snapshot's sums were taken from the bytes as they then were, and so vouched for the damage.
- **Fix.** Each file that is new in a snapshot is checked against RocksDB's own checksums, after its sum and before it is published. RocksDB can do that for tables; `BlobFile` does it for blobs. On damage the replica starts again from the snapshot before.
- **Test.** `DamageTest` flips every byte of a blob file in turn. `VerifiedSnapshotTest` has the restart. Both fail with the fix taken out.
- **Case.** `rot-spreads-in-a-snapshot` holds, 1 run of 1.
- **Cost.** Each new file is read once more, off the thread that applies.
- **What went wrong on the way.** Two bytes of the blob header were taken in the wrong order at first, and the test refused sound files.
