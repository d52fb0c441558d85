# The simulator put a guard to rest while a failure awaited its view

The simulator's fault, in seed 20179949 at `63ba3f55`. It looked like [an earlier bug of the product](unjudged-for-ever.md).

- **Showed.** Three workflows never ended. One held a timed-out read, and the others waited behind it.
- **Cause.** To save events, the simulator stops a guard's timer half a second after the last call. Until then each report had gone to a node that did not keep the ledger, so no view had come. A real guard's timer never stops.
- **Fix.** The timer runs while a leader waits for a view. No rule has changed.
- **Test.** The seed, in `SimulationTest`.
