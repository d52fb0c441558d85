# GW5. Reads that waited for a command's `at_once` failed as if their line were slow

Found by a tester of the workers, a model. It came from the fix of [too slow a line](too-slow-a-line.md).

- **Showed.** At a tool with any declared limit, 29 of 90 reads of 1 s behind `at_once: 1` failed unsent after a minute, on loopback.
- **Cause.** A limited read's order expires, also in the worker's queue. The leader charged the fifth expiry in a row to the line.
- **Fix.** A worker already names the reads that wait there, in `ReadsDelayed`. Its expiry is not charged, if it is a command's and its arguments are within 32 KiB. The first fix had neither condition, and caused [GY1](GY1.md).
- **Test.** `PoolsTest.orHasWaitedAtItsWorker` failed before. In the tester's case, all 90 reads now complete under either limit.
- **Cost.** Such a read waits for as long as its worker is full, as one with no declared limit does.
- **Replaced in 0.4** by [staging](../staging.md). For a worker of 0.3 the rule is in `UnstagedCalls`, and its test in `GatewayRelayTest`.
