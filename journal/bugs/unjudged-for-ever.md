# A read waited for ever to hear whether early reads had filled its server

It came with [KB6](KB6.md)'s fix, and was in no release.

- **Showed.** In the simulator's seed 8670 at `5d216d7d`, a read's reply came just after its step's time-out. The step never went on. It kept the node's small room for reads, so the node's other workflows hung too. Seed 28096 ended alike.
- **Cause.** A failure waits for the next view of its server, and a node gets views only while it reports. It went on reporting for a call that had failed, but not for one that had succeeded after its step gave it up. An idle server then brought no further view.
- **Fix.** A node reports for as long as any of its calls awaits a view. That is one more report when a server falls idle.
- **Test.** `EarlyReadsAtAServerTest.theLastCallOfAServerThatFallsIdleIsJudgedToo`.
