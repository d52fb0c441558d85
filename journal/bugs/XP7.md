# XP7: a cancel did not withdraw a pool's write that waited for its line

Found by the tester of the second fixes of slow lines.

- **Showed.** At 512 kbit/s, about half of 250 pages left after their cancels had been answered, up to 10.6 s later. After a hold, none did.
- **Cause.** The coordinator that has a pool's link knows of holds, but not of cancels. A leader's last look ended when it sent the write to that gateway.
- **Fix.** `GatewayRelay` repeats the last look at each pulse, until the write ends. Once it fails, the gateway gets a `Forget` for that call, and withdraws the write if it still waits. An older gateway passes that on, and a worker finds no such read.
- **Tests.** `GatewayRelayTest`. With 250 pages on a real link of that speed, 105 and 26 came after the last cancel's answer, up to 6.9 s later. With the fix, 3 and 0 did, within 0.14 s.
- **Not chosen.** An inquiry as the signal: one about an attempt that its worker has forgotten is answered with "not sent". A withdrawn release: its worker would not remember it until the first one's deadline.
- **Cost.** Ten looks a second at each open write of a pool. A change of leader now withdraws its waiting writes too, as it does outside pools, and the next leader sends them again.
- **What is left.** The gateway hears up to a pulse, 0.1 s, after the cancel. It does not hear if the node that sent it the write has died or lost sight of it meanwhile. To close that, it would have to ask the leader before each write, with a new message.
- **Closed in 0.4** by [staging](../staging.md): a write is not released until its arguments have crossed. All of the above now holds only for a worker of 0.3. Tests: `StagingTest.aCancelMeanwhileIsFinalAtOnce`, and the planted bug `queue-a-released-write`.
- **Closed for a worker of 0.3 too.** Only a leader with a majority answers a cancel, and every gateway hears of a new one. So a gateway withdraws a waiting write once its shard has a later term. What remains is the time of one message, which the promise allows: a write that was released may still arrive.
