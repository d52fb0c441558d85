# F614. Large definitions ended a node

Left open by [F612](F612.md), and shown by a model on a real node with 256 MiB.

| Tried | Before | After |
| --- | --- | --- |
| Runbooks of 800 KB of small objects, one after another, each with a live workflow | The heap's gauge refused eight workflows and let four in. The node exited at the thirteenth runbook. | One starts, and 13 get 429. |
| 14 such workflows at once; one that calls ten such tools | Not run | One starts; 429 |
| One runbook of 150,000 expressions, 3.3 MB | The node exited after 55 s. | 413 in 0.3 s |

- **Cause.** The gauge is made for small steps, and each of these took an eighth of the heap. `TreeCost` left out expressions, which compile to about 150 times their text.
- **Fix.** `TreeCost.ofCompiled` counts them, before a definition is compiled. `LargeDefinitions` gives those of 1 MiB or more a quarter of the heap, each counted once while a workflow or preparation holds it. A leader asks before it compiles.
- **Test.** `LargeDefinitionsTest`, `GreedyClientsTest` and `SmallHeapTest`, which each failed without the fix.
- **Cost.** A runbook that, with its tools, takes over a quarter of the heap never starts. Expressions get 413 from about 1 MB of them with 1 GiB.
- **Limit.** A leader that takes a shard over loads its workflows past the bound, as it must. The estimate comes from three kinds of expression, and workers have no such bound.
- **Not taken.** Holding literals softly would have left the expressions.
