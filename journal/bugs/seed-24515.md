# Seed 24515. A deposed leader's read broke a logged `Retry-After`

Found by the simulator.

- **Showed.** Term 7 logged a pause of 1.5 s. A worker sent the same read 0.4 s into it, for term 6, which had been deposed for 8 s. The oracle is right: a logged pause holds under every leader.
- **Cause.** A worker goes back to an earlier term that asks for 5 s while the latest says nothing to it ([Q2](Q2.md)). A refused leader asked again at once, so only stepping down in time kept it from being served.
- **Fix.** Once a worker has left a read unsent, the leader's reads for that worker wait for a commit. A deposed leader has none, so it stops asking. One whose shard has lost its terms commits, and is served as before. An order whose attempt has expired meanwhile is dropped.
- **Not chosen.** A longer wait at the worker would still rest on timing.
- **Test.** `RefusedLeaderTest`, and the seed.
- **Cost.** One round of the log for that worker's reads after each unsent one. While the log stalls, they wait.
