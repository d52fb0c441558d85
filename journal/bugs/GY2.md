# GY2: a limited sweep collapses on a slow line

Found by the tester of the fixes of slow lines. It is older than those fixes.

- **Shows.** 1,000 reads of 2.8 kB need 47 s at 512 kbit/s. With `max_rate: 200`, the tool got 33, and 967 rows failed as unsent. With no limit, all complete.
- **Cause.** A limited read's order expires after 32 s at most, also while it queues at the gateway. It still crosses whole, is refused, and joins the queue again.
- **Tried, and undone.** To charge no small order for a reported delay. No row then fails, but the queue never gets shorter, so the step does not end and its page never leaves. That is worse. Only commands keep that rule, for [GW5](GW5.md), and by reading they can hang so on a slow line.
- **Fixed in 0.4** by [staging](../staging.md). The 1,000 reads take 50 s and cross once. Tests: `StagingTest`, `SlowLineTest.limitedReadsThatComeLateCrossOnce`, and the planted bug `expire-a-read-on-its-line`.
