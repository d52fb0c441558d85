# GZ2: limited HTTP reads fail unsent at a pool's full worker

Found by the tester of [GY1](GY1.md)'s fix. It is the part of [GW5](GW5.md) that this fix gave up.

- **Shows.** A worker with 64 MiB holds 322 reads of 10 s at once. Of 4,000 with a `max_rate`, 1,107 and 1,583 were committed as failed. With no limit, none was.
- **Cause.** Their orders expire while they wait for a connection, and the fifth expiry is charged to the line.
- **Tried, and undone.** To excuse every reported delay completes them all, but then [GY2](GY2.md) never ends. A fix must tell a worker's report from a gateway's, which needs a new message.
- **Fixed in 0.4** by [staging](../staging.md): a read asks for its deadline once it has its connection. All 4,000 complete, in 133 s. Test: `PoolLinkTest.aLateOneKeepsItsPlaceAndAsksUntilItHasADeadlineThatHolds`.
