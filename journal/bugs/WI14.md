# WI14. A loop over an object that an expression builds is not sorted (open)

Found by the tester of connectors.

- **Shows.** `{'b': 1, 'a': 2}.map(k, k)` gives `b, a`, and the same object from a reply `a, b`.
- **Cause.** Only objects from JSON are sorted. CEL keeps its own in the written order.
- **Why it is open.** An open workflow must keep its order, or a new leader would pair a list's finished writes with other items. So the change needs a third dialect, which the last release would read as the second.
- **Design.** From the next format on, a submission gets `rules: 2`, in which `Linker` sorts a map that a loop ranges over. Calls to pools' workers keep naming the second dialect until their link has a newer format.
- **Test.** `ExpressionsTest.aLoopOverAnObjectThatAnExpressionBuildsIsSorted` is marked.
