# SI6. A deleted pool's reply was still committed

Found by the tester of pools and commands.

- **Showed.** A pool was deleted and made again, as after a leak of its token. A later workflow shared the old worker's reply, and the new worker wrote with it.
- **Cause.** A worker was judged as its report arrived. A kept reply was found by its tool, which names the pool and not its token.
- **Fix.** A read notes who holds its pool's token. In its turn it drops its result if that has changed. The holder is also part of a shared query, and of what a submission must have in common with a preparation. No read of a pool is confirmed while the catalog may be behind.
- **Tests.** `PoolsTest.aSharedReplyOfADeletedPoolIsNotUsed` and the two after it, which all failed before.
- **Cost.** During an upgrade, old and new nodes share no call of a pool, and hand over no preparation that uses one.
- **No bug.** What the predictor learnt from the old pool can still be a guess for the new one's reads. No guess is committed.
