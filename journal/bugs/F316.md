# F316. An item that waited for room told of its doubt twice

A lead of a tester of the fixes. It came with [X1](X1.md), and only a story has shown it.

- **Showed.** A `for_each` with large arguments and `on_doubt: continue` sent a second notice after a change of leader.
- **Cause.** The notice was logged at once, and the item only when there was room to evaluate its step again.
- **Fix.** The item takes that room first, so one batch has both.
- **Test.** `ArgsRoomTest.anItemThatWaitsForRoomToCarryOnTellsOfItsDoubtOnce`, which failed before. Its first version did not: no step waits for that room while every batch commits at once.
