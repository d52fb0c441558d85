# F409. After an upgrade, a write was taken for another key's

Found by a tester of the fixes. It came with those of [F74](F74.md).

- **Showed.** With no fault, and equal arguments, three writes under keys of their own were never sent. Two were items of a list that the revised dialect orders otherwise. The third, under `s4-low`, shared another runbook's page under `s4-high`.
- **Cause.** `FormerKeys` paired lists of one length by place. And the latest fix of F74 let an older workflow share any key that its comparisons might give in the revised dialect.
- **Fix.** Lists pair by place only if no item has moved. That latest fix is undone, since a lost write is worse than the repeat that it prevented.
- **Test.** A row of `FormerKeysTest.ofAnItem`, which failed before.
- **Case.** The finder's script holds from the second release, 1 run of 1. A run before it had a stale build by mistake, with neither fix of F74's second form nor this one, and lost only the item of a new workflow.
- **Cost.** F74's second form is open again.
- **What was left.** If the revised dialect changes both a list's order and the value of every item that moves, the lists still pair by place. With equal arguments, an item then takes another's receipt. `[x-, y-]` became `[y+, x+]`, and only `x` had paged: `y` was never sent, and `x` paged again. That showed on real processes from the second release, 1 run of 1. `KeyAcrossReleasesTest.anItemThatMovesAndIsSpeltAnewTakesNoOthersKey` is marked as failing.
- **Tried for that.** The two lists alone do not tell it from a list whose items all changed in place.

  | Idea | Result |
  | --- | --- |
  | Pair by place only if one item differs | Built, and not taken in. The open story passed, but a plain `map` over two items repeated its writes (`eachItemOfAListThatIsSpeltAnewKeepsItsKey`). |
  | Do that only for expressions that can reorder | Not built. Such a list would repeat each changed item, even where all had paged before and nothing is lost today. |
  | Trace each item to its source, or put the write to a person | Not built. Either would be right. The first needs the evaluator to keep each item's origin, and the second a new kind of doubt. |
- **In the end.** The inference is gone, with the classes and tests named above. [A person decides](../older-keys.md), which `KeyAcrossReleasesTest` checks.
