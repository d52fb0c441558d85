# A first storm took twice as long as in `parallel` mode

Found in the lab, by a model that measured what the fixes had cost.

- **Showed.** Writes waited 30 s at a server that had room.
- **Cause.** The fix of [KN6](KN6.md) held a write until its server had proved its load, and proof lags behind a rising load.
- **Fix.** A streak of later calls that were all answered [lets it go](../writes-and-later-calls.md).
- **Test.** `CrowdedServerTest.itLeavesOnceAStreakOfLaterCallsHasFoundRoom`.
