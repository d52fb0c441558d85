# GW6: on a slow line, a worker refused the small reads that had waited for it

Found by the tester of the fixes of slow lines. It came from our fix of [VW3](VW3.md), and was never released.

- **Showed.** At 512 kbit/s, beside two other reads a second, a sweep of 1,000 reads of 2.5 kB committed 760 rows as failed after 203 s. It needs 43 s.
- **Cause.** Once a worker has forgotten a read, it refuses each earlier one of that shard that comes in one frame, since that could be a repeat. A `Forget` overtook the small reads that waited at the gateway.
- **Fix.** While small reads wait, a `Forget` queues behind them.
- **Test.** `LinkOrdersTest#aForgetStaysBehindTheSmallReadsThatWait`, seen failing. The tester's sweep now completes with no failed row: in 51 s beside large reads, and in 44 s beside cancelled ones.
- **Cost.** On a full line a worker keeps results, and runs unwanted jobs, for as long as that queue takes. A small read that is cancelled while it waits is still made. Both were so in 76b0e516, where that queue was in the line's buffers.
- **Not chosen.** Exempting those reads at the worker, which cannot tell that they have waited.
