# KC1: a write with `settle` failed on a pool's worker of 0.3

**Found by** a model, on real processes. The same tool worked without `settle`, or on a worker of 0.4.

**Cause.** A call carries its tool's whole source, and a worker refuses a field that it does not know. A pool's workers need not be upgraded with the cluster,
so the tool was accepted, and each of its writes failed unsent after `retry_for`. No worker reads `settle`: the leader makes the check, as an ordinary read.

**Fix.** `OrderPacker` leaves the field out of every definition that it sends.

**Test.** `OrderPackerTest.noWorkerIsSentAToolsSettle`.
