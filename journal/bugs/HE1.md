# HE1. One workflow's step ended one coordinator after another

Found by the tester of stress.

- **Showed.** A write was given twelve replies of 3.7 MB, made of tiny nested objects. Each new leader evaluated it, and ran out of its 1 GiB.
- **Cause.** The step's limits count text and work. A tree took 34 times its text, CEL's copy of it as much again, and the 4 MiB of the arguments were checked only after all twelve had been parsed. Nothing bounded evaluations together.
- **Fix.** No result, cost or error text of a valid step changes, so leaders of two releases agree.

| Change | What it bounds |
| --- | --- |
| `Rendering` adds up a lower bound of the text as it goes. | The case stops at its second reply. |
| CEL sees lists and objects as views, not as copies. | `[steps.a, steps.b, ...]`, which has no text until its end |
| A large value is parsed into a read-only tree, with `FewMembers` and exact lists. | The same. By the objects' layout, one with a single member takes about 60 bytes in place of 200. |
| `EvaluationRoom`: an evaluation takes room before it parses, and as it spends its budget. | Many such steps at once. They wait, and never fail for it. |
| A poll's `until` pays for its parse like any other. | It parsed on the leader's thread, outside every bound. |

- **Not chosen.** A bound on nodes would fail steps that the last release runs, and perhaps has begun.
- **Tests.** `SmallValuesTest`, `ManyOutputsTest.aTemplateStopsAtTheFirstValueThatTakesItPastItsLimit` and `EvaluationRoomTest`.
- **Cost.** Costly evaluations can queue on a small heap. A loop sorts an inner object's keys each time that it meets it. That was not timed.

## One evaluation by itself

That left one evaluation free to take hundreds of MiB. A probe of 40 expressions, each made to cost much heap within a step's budget, found four causes.

| Cause | Fix |
| --- | --- |
| Millions of parsed values, at 40 to 60 bytes each, and their copies in a result | `PackedTree` keeps them in arrays, at 4 to 12 bytes, and makes a node when one is read. It replaces `FewMembers`. |
| The library's `split` makes every piece at once. Its `replace`, `substring` and `charAt` copy a text to an `int[]`. | `TextPieces` gives the same results and errors, and checks the budget before it builds. |
| A text was built, and only then found too dear. | `WorkCosts` foresees the least result of a join and of each copying function. |
| A text of 30 million characters is within the budget, and each error that quotes it copies 60 MB. Sorting three million pieces makes an object of each. | One value may need half the heap. Past that its workflow is set aside with `HeapTooSmall`. By the budget's arithmetic, nothing reaches that with 1 GiB. |

- **Not chosen.** To fail such a step would make its result depend on which node leads, and an `||` or `on_error` could act on that. To set aside by the room that an evaluation has taken would stop long loops, which are charged for much that they never keep.
- **Wrong guesses.** I took packing to be enough, but nine of the first 23 expressions still ran out of 160 MiB on long texts. And `SortedMembers` kept its sorted entries, which undid the packing of a wide object.
- **Tests.** `SmallValuesTest`, now in 160 MiB. `PackedTreeTest` and `TextPiecesTest` compare with the plain tree and with the library.
- **Cost.** A short text in a large value is copied each time that it is read. That was not timed on a quiet machine. A join that both passes the budget and has a bad item now fails for the budget.
- **The floor.** 64 million characters outside Latin-1 are 128 MiB, so a coordinator needs 256 MiB to be safe from every expression. [The list of what it holds](../memory-of-coordinators.md) has the runs.
