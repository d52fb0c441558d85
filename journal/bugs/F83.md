# F83. A reordered body kept its key after a restore

Found by a tester of the fixes. It came of [F44](F44.md) and [H12](H12.md) together.

- **Showed.** A held write's tool was mended only in the order of its body's keys. The old cluster and the restored one sent two bodies under one `Idempotency-Key`.
- **Cause.** Requests were compared with their keys sorted, though they are sent as written.
- **Fix.** They are compared as written.
- **Test.** A row of `RestoreTest.aHeldWriteKeepsItsKeyOnlyWithItsRequest`, which failed before.
