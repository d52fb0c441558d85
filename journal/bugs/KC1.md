# KC1: a write with `settle` failed on a pool's worker of 0.3

**Found by** a model, on real processes. The same tool worked without `settle`, or on a worker of 0.4.

**Cause.** A call carries its tool's whole source, and a worker refuses a field that it does not know. A pool's workers need not be upgraded with the cluster,
so the tool was accepted, and each of its writes failed unsent after `retry_for`. No worker reads `settle`: the leader makes the check, as an ordinary read.

**Fix.** `OrderPacker` leaves the field out of every definition that it sends.

**Test.** `OrderPackerTest.noWorkerIsSentAToolsSettle`.

**The same kind.** A tool that calls `hash.sha256`, as the `pagerduty` example does, failed there too, and no field can be left out. Whatever `NewerSyntax` finds in the definition that a worker would get
now keeps the tool from older workers (`UpgradedWorkers`). While a pool has only those, the tool is refused, so the one that it would replace goes on working. Calls of one that is there already wait, and use no `retry_for`.
To evaluate such parts at the coordinator was not built: they may hold the pool's secrets, or read its replies. `PoolsTest.norWhileItsWorkersAreTooOldForItsTool` tests it.
With a real worker of 0.3 and then one of 0.4, all 22 workflows paged once. None did before.
