# WI14. A loop over an object that an expression builds was not sorted

Found by the tester of connectors.

- **Showed.** `{'b': 1, 'a': 2}.map(k, k)` gave `b, a`, and the same object from a reply `a, b`.
- **Cause.** Only objects from JSON were sorted. CEL keeps its own in the written order.
- **Fix.** From format 5 on a submission gets a third dialect, in which `LoopOrder` sorts what a loop ranges over. An open workflow keeps its dialect, or a new leader would pair a list's finished writes with other items.
- **Cost.** A key is still spelt in the second dialect, since a new spelling would repeat a write within its window. A pool's worker of the last release reads the third dialect as the second, so a pool's write with such a loop in its tool is resent only if its digest shows the same bytes, which takes one more commit. We first left that to an upgrade step, and then never resent such a write. A second reader objected to each. `PoolsTest.aResendIsComparedIfAnOlderWorkerWouldOrderItsLoopOtherwise` failed before.
- **Wrong guess.** The first design kept pools' tools in the second dialect, which would have left the bug there for good.
- **What failed.** The first try planned a program before its tariff, and a test's huge regular expression filled the heap.
- **Tests.** `ExpressionsTest`: `aLoopOverAnObjectThatAnExpressionBuildsIsSorted`, and the two after it.
