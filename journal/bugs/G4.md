# G4. A late resolve started a key's window afresh

Found by the tester of commit and rollback. **A part is open.**

- **Showed.** A page was swallowed 71 s after a write with a window of 5 s.
- **Cause.** The receipt was dated by the resolve.
- **Fix.** It is dated by the last moment at which an attempt can have been applied: `lastSentAt`, its time to leave, the time-out and a minute. For a restored write, see [F45](F45.md).
- **Test.** `LastingDoubtTest.aKeysWindowRunsFromItsWriteAndNotFromAResolve`, which failed before. The original case holds.
- **Before format 3.** Those formats have no `lastSentAt`. One attempt is dated by `firstAt`, and several by `firstAt` and the tool's `deduplicates`. Each release sets `firstAt` or falls within that window, unless a doubt was lifted before it. That takes a resolve, which is stored, or a report after a silence, which adds a move to `revision`. `retryUntil` is no bound, since a hold or a queue can outlast it. Two stories in `OlderDoubtsTest` fail without this, and two more hold the key for a resend that a hold kept back for an hour.
- **F318, found on the way.** The second release keeps `firstAt` after a resolve. So a restored write that was sent again days later was dated by the restore, and its key was freed early. The restore now dates only a write that nobody has resolved since (`aRestoreDoesNotDateAnAttemptThatFollowedIt`). [A tester showed it](F318.md) on real processes.
- **Open.** A write that was resolved before, or that has more moves than two for each attempt, is still dated by its resolve. A long `deduplicates` makes the bound late. No exact date is possible: a resend that left at once, and one that a hold kept back until just before the upgrade, leave the same stored state, and the second one's key must hold. `OlderDoubtsTest` has both, the first marked as failing.
- **Built, and not taken in.** Two more bounds are safe: the end of its workflow, and the moment at which a leader first sees the doubt under format 3. Their stories passed, but they were undone with the change that caused [F409](F409.md).
