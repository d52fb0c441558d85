# G4. A late resolve started a key's window afresh

Found by the tester of commit and rollback.

- **Showed.** A page was swallowed 71 s after a write with a window of 5 s.
- **Cause.** The receipt was dated by the resolve.
- **Fix.** It is dated by the last moment at which an attempt can have been applied: `lastSentAt`, its time to leave, the time-out and a minute. For a restored write, see [F45](F45.md).
- **Test.** `LastingDoubtTest.aKeysWindowRunsFromItsWriteAndNotFromAResolve`, which failed before. The original case holds.
- **Cost.** It needs format 3.
