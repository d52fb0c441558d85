# F54. Wrong guesses still held a page past its deadline

Found by a tester of clients and connectors, and by one of the core. It is what remained of [F40](F40.md).

- **Showed.** A write with no deadline waited for guesses while it held the pager's one place, or a shared key, that a workflow with a deadline needed. Another spent half of 20 s on them, and the later steps did not fit. Six pages in a list each took half of what was left.
- **Cause.** The bound looked only at the write's own workflow, and left its later steps too little.
- **Fix.** The bound is a tenth, for all the items of a step together. A write that holds a key or a declared limit also goes by the shortest deadline of any runbook that calls its tool.
- **Test.** `DeadlineTest.soTheyDoOneThatHoldsWhatAWorkflowWithADeadlineMayNeed`, `theItemsOfAListShareThatTime`, `ShortestDeadlineTest`.
- **Case.** The finders' three scripts hold, with the key and the place too, 1 run each.
- **Cost.** At a server that guesses have really filled, such a write is sent sooner, and may end in doubt.
- **What was left.** Any wait can still cost a workflow that has less than a tenth of its deadline to spare; `DeadlineTest` has a story that is marked as failing. No leader knows what the later steps will take, and with no wait the write may end in doubt. To move the deadline would break its own promise. To avoid both, guesses would have to stay off every server that takes writes.
- **In the end.** A write waits for no guess if a deadline depends on it, so the tenth is gone, and that story passes.
- **What that costs.** The lab has no deadlines, so a patched build let no write wait at all. In `forkline lab sweep --runs 120 --seed 91001` it had 6 doubts, against 9 with the waits and 8 in `parallel`. That sample shows no cost, and is too small to rule out one at the hard seeds of [F62](F62.md).
