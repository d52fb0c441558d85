# F409. After an upgrade, a write was taken for another key's

Found by a tester of the fixes. It came with those of [F74](F74.md).

- **Showed.** With no fault, and equal arguments, three writes under keys of their own were never sent. Two were items of a list that the revised dialect orders otherwise. The third, under `s4-low`, shared another runbook's page under `s4-high`.
- **Cause.** `FormerKeys` paired lists of one length by place. And the latest fix of F74 let an older workflow share any key that its comparisons might give in the revised dialect.
- **Fix.** Lists pair by place only if no item has moved. That latest fix is undone, since a lost write is worse than the repeat that it prevented.
- **Test.** A row of `FormerKeysTest.ofAnItem`, which failed before.
- **Case.** The finder's script holds from the second release, 1 run of 1. A run before it had a stale build by mistake, with neither fix of F74's second form nor this one, and lost only the item of a new workflow.
- **Cost.** F74's second form is open again, and so is more of [G4](G4.md), which was in the same commit.
- **Limit, by reading.** If the revised dialect changes both a list's order and the value of every item that moves, the lists still pair by place. Nobody has shown that.
