# `resolve` refuses every output of an item

**Found by** the simulator, after df52b7f4.

**Cause.** That fix of [TC5](TC5.md) blamed an item's output for a step that the rest of its list had skipped.

**Fix.** That part of it is undone. An excuse that the oracle had got for it is gone too.

**Test.** `ResolvedOutputTest.anItemIsNotBlamedForASkipThatNoOutputOfItsCouldPrevent`, seen failing.
