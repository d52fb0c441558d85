# HE2. Stale counts made a server look twice as large

Found by the tester of stress.

- **Showed.** Bursts of four followed each other at a server with four slots. Later three guesses and a read filled it, and a write was sent, got 503 and was in doubt.
- **Cause.** A call's load adds the other nodes' count, which can hold calls that have ended. The highest such load was kept for ever, also on the disk.
- **Fix.** A write goes by the `ProvedLoad`. For each 100 ms of the ledger's clock, a node reports how many of its answered calls were surely open then, and the ledger adds them up. Each view echoes the time of its report, which bounds the clocks' difference. A saved load with no proof beside it is dropped.
- **Tests.** `CrowdedServerTest.burstsThatFollowEachOtherOnTwoNodesDoNotAddUp` and `SavedLoadTest`, which failed before. In the case, all 8 writes complete.
- **Cost.** Format 5 has a census in each report, and the old rule holds until a cluster has reached it. Servers are then measured afresh. [KN6](KN6.md) has the cost in waits.
- **What failed.** The first try believed a count only as far as later views bore it out. That undercounts by the calls that end between two views. Both it and the exact count failed `GatewayTest` as the cap of every window, with 61% of guesses for the 80% that it asks: a proof is complete only when the slowest call has ended, so it lags behind a rising load. That lag also [cost most of the gain at a gateway](../cost-of-the-fixes.md).
- **Servers that take only reads.** There a count is believed until its proof is due, and afterwards if it is at most a quarter above that. `CrowdedServerTest.guessesGoByNoStaleCountAtAServerThatTakesOnlyReads` had 44 guesses open for 20 places shown. With no such slack, `GatewayTest` and `FoundLimitTest` lost guesses that had room.
