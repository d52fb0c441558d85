# F44. A restored cluster sent other bytes under the old cluster's key

Found by a tester of the operator's tools. It came with [C3](C3.md).

- **Showed.** A held write was in a backup. The old cluster sent it to a mended tool, and the restored one sent the earlier body with the same `Idempotency-Key`.
- **Cause.** A write that took a new definition kept its key.
- **Fix.** The key is then derived from the old key and the new request. A change of limits alone keeps it.
- **Test.** `RestoreTest.aHeldWriteKeepsItsKeyOnlyWithItsRequest`, which failed before.
- **Case.** The finder's script holds, 1 run of 1.
- **Cost.** `idempotency_key` in the state of a held write can change before its first attempt.
