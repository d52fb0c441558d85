# G4. A late resolve started a key's window afresh

Found by the tester of commit and rollback. **A part is open.**

- **Showed.** A page was swallowed 71 s after a write with a window of 5 s.
- **Cause.** The receipt was dated by the resolve.
- **Fix.** It is dated by the last moment at which an attempt can have been applied: `lastSentAt`, its time to leave, the time-out and a minute. For a restored write, see [F45](F45.md).
- **Test.** `LastingDoubtTest.aKeysWindowRunsFromItsWriteAndNotFromAResolve`, which failed before. The original case holds.
- **Before format 3.** A write with one attempt is dated by that attempt (`OlderDoubtsTest`), after a lead of a tester of the operator's tools.
- **Open.** One with several is still dated by its resolve, and `OlderDoubtsTest` has a story of it that is marked as failing. Those formats do not store when the last one left, which can be days after the first. An earlier date could free the key within its window.
