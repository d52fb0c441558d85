# ND1. A written-off partner refilled a wiped survivor, and workflows were erased

Found by the tester of the fix of [OT1](OT1.md). [OP3](OP3.md)'s fix caused it, and no release had it.

- **How it showed.** A went on without B, took in N, and confirmed workflows. B came back, and A lost its disk. A took B's old log, and sent it to N. Six completed workflows got 404, and paged again.
- **Cause.** After an ordinary change, the logs of a majority name the newcomer. After a write-off, B's names only A and B, so the two took their answers for everyone's.
- **Fix.** A poll that finds a group of two also asks every node that it may have taken in since: see `Bystanders`. And no replica goes on alone by itself any more. Only `recover` does that, whose operator vouches that the other is stopped.
- **Why not keep it automatic.** It had lost data twice, the models do not have the step, and one order was still open: N is removed and silent when A is wiped. The bug that it mended cost only time.
- **Test.** `PairTest#oneThatWasWrittenOffDoesNotRefillItsWipedPartner`.
- **Cost.** A shard of two whose member dies waits for `recover`. After a power cut it waits for the metadata group and for its newcomer.
