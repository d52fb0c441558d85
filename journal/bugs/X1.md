# X1. Waiting steps filled the heap with their arguments

Found by a stress test.

- **Showed.** 600 wide reads, or 450 large writes that were retried, ended coordinators, and again after a restart.
- **Cause.** A step kept all its evaluated calls from its turn on, and no room counted them.
- **Fix.** `KeptCalls` takes [K1](K1.md)'s room for them. A step that finds none drops them, and is evaluated again in its turn. A loop of writes that waits, and the planner, keep theirs only on spare room.
- **Test.** `ArgsRoomTest`, which failed before. The simulator runs with almost no such room. Both original cases hold.
- **At ten times their load,** on three shared cores and the same heaps, no node exited, but both runs were ended long before their work. Of 4,500 workflows with a large write, 3,549 were accepted, and 1,245 had read their 3 MB after 9 minutes. Of 6,000 wide ones, 5,103 were accepted, and made 98,000 of their 5 million calls in 5 minutes.
- **Run to the end.** A second run of the writes, on the same cores, accepted 2,099 of 4,500; the rest got 429 or 503. Its tool came up once 1,669 had read their 3 MB. All 2,099 completed within 21 minutes, none wrote twice, and no node exited. The wide reads have not been run to their end, which would take those cores over 40 minutes.
- **Cost.** Under that pressure a step is evaluated twice, a loop of writes once for each item, and early reads are dropped.
