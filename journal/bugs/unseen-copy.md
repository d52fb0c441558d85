# A copy that no shard sees can fail a step (open)

Found by reading the manual's limits, in [a newcomer's trial](../newcomer-0.4.md#the-manuals-limits).

- **Shows.** A guess runs at a tool that refuses copies of a running query. A read in its turn is refused for it, and its step fails, where the serial run would have completed.
- **Cause.** Shards [know a copy](../asking-about-copies.md) by a hash of its request, with its address and its pool, and only until its `timeout`. A guess by another address or pool has another hash. One that the tool goes on with after its `timeout` has been forgotten.
- **Next.** A hash without the address and the pool would see the first kind. But unrelated tools with equal arguments would then bar each other's guesses and delay each other's failures, and tenants could do so across private pools. Nothing tells when the second kind ends, so only making no extra call is sure.
- **Tests.** `CopiesAcrossShardsTest.aGuessThatReachesTheToolByAnotherAddressFailsNoStep` and the next are marked. None has a pool.
