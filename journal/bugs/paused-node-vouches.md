# A node that had been paused vouched that no worker was lost

Found by the simulator's seed 20296602 at `63ba3f55`. It was not tried on real processes.

- **Showed.** A tool refused a read as a copy of a lost attempt, and that failure was committed. The serial run gets a reply.
- **Cause.** One node was paused for 2.2 s. Meanwhile a worker started, took the read from another leader and died, and that leader was paused too. The first node woke and led. It had run for long and had lost no worker lately, so it supposed no lost copy.
- **Fix.** After a stall of over half a second, a node knows as little of earlier losses as one that has just started. It then [believes another that hears the same workers](../asking-about-copies.md), or supposes a copy.
- **Cost.** If every node has stalled, a new leader holds a true rejection for up to one `timeout`.
- **Left.** A worker that dies before it has reached any node that survives. [The promises](../../docs/promises.md) name that limit.
- **Tests.** `ConflictTest.orWasPausedForAllOfThatWorkersLife`, and the seed in `SimulationTest`.
