# G4. A late resolve started a key's window afresh

Found by the tester of commit and rollback.

- **Showed.** A page was swallowed 71 s after a write with a window of 5 s.
- **Cause.** The receipt was dated by the resolve.
- **Fix.** It is dated by the last moment at which an attempt can have been applied: `lastSentAt`, its time to leave, the time-out and a minute. For a restored write, see [F45](F45.md).
- **Test.** `LastingDoubtTest.aKeysWindowRunsFromItsWriteAndNotFromAResolve`, which failed before. The original case holds.
- **Before format 3.** Those formats have no `lastSentAt`. One attempt is dated by `firstAt`, and several by `firstAt` and the tool's `deduplicates`. Each release sets `firstAt` or falls within that window, unless a doubt was lifted before it. That takes a resolve, which is stored, or a report after a silence, which adds a move to `revision`. `retryUntil` is no bound, since a hold or a queue can outlast it. Two stories in `OlderDoubtsTest` fail without this, and two more hold the key for a resend that a hold kept back for an hour.
- **F318, found on the way.** The second release keeps `firstAt` after a resolve. So a restored write that was sent again days later was dated by the restore, and its key was freed early. The restore now dates only a write that nobody has resolved since (`aRestoreDoesNotDateAnAttemptThatFollowedIt`). [A tester showed it](F318.md) on real processes.
- **Where the state gives no bound, or a late one.** A leader that sees such a doubt under format 3 stores the earliest of these as `lastSentAt`. It looks every 10 s, and at a resolve. That costs one log entry for each doubt.

  | Bound | Why it is safe |
  | --- | --- |
  | That moment | Nothing is released in doubt, and a later release replaces the date. |
  | When its step was committed as in doubt, for its first item | The write was halted in the same move. |

  Three runs in `OlderDoubtsTest` fail without this. On real processes, from the second release, a new page was swallowed before and is sent with it, 1 run of each. A run of each before those broke, since the script named no attempt.
- **Wrong guess.** The end of its workflow was first taken for a safe bound. But an earlier release could end a workflow and go on sending its write ([L1](L1.md)), so the key would have been freed early. `norFromTheEndOfAWorkflowWhoseWriteWasStillSent` guards that.
- **What was left.** If no earlier bound applies, the window runs from the end of the upgrade. No exact date is possible: a resend that left at once, and one that a hold kept back until just before the upgrade, leave the same stored state, and the second one's key must hold. `OlderDoubtsTest` has both, the first marked as failing.
- **In the end.** Such a receipt has an earliest and a latest time, and [a write between the two ends asks a person](../older-keys.md). `OlderDoubtsTest.aPersonIsAskedBetweenTheEarliestAndTheLatestEndOfItsWindow`.
