# GY1: a read too large for its line was sent for ever

Found by the tester of [GW5](GW5.md)'s fix, which caused it. It was never released.

- **Showed.** A limited read of 140 kB at 32 kbit/s was still being sent after 423 s, and the page after it never left.
- **Cause.** We took `ReadsDelayed` for the worker's word that the order had arrived. A gateway sends the same message for orders that wait for the line.
- **Fix.** It excuses only a command's read with arguments within 32 KiB.
- **Test.** `PoolsTest.aLargeOneFailsThoughItsGatewaySaysThatItIsCrossing`, seen failing. In the tester's case the read fails after 182 s, and the page is sent.
- **Cost.** A larger read of a limited command can still fail for its wait at `at_once`. To tell the two reports apart needs a new message.
- **Replaced in 0.4** by [staging](../staging.md). That read now completes, in 37 s. For a worker of 0.3 the rule is in `UnstagedCalls`, and its test in `GatewayRelayTest`.
