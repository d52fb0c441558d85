# A coordinator stays alive and answers nobody

**Found by** reading, after CI had refused 92c5f46e: `ClockJumpTest`'s first `up` waited 120 s for "an answer from c1". The nodes' logs were not kept. This bug is only one way to that. The likely one was found later: [a deadlock of virtual threads and class loading](../deaf-nodes.md), which is mended too.

**Showed.** Under a limit of 45 or 70 threads, a coordinator ran on with its replication port open, and greeted nobody there. Nothing would have started it again.

**Cause.** The main thread, or the one that accepts connections, died of an `OutOfMemoryError`, which the JVM's flag covers only for the heap. The replicas' threads kept the process alive. Any unchecked exception while the groups were being opened did the same.

**Fix.** The process exits with status 70 if its start fails, or any thread dies of that error. A failed end-to-end test now prints its nodes' logs, and a failed `up` their threads.

**Test.** `LostThreadTest`. Under limits of 45, 70 and 90 threads, the real node now exits.

**Cost.** A coordinator that runs out of threads stops, where it might have lost only one that it could do without.

**The test's clock.** Nearly every other `up` in CI runs without libfaketime, so the library stays a suspect, **with no proof**. It locks a mutex in each timed wait, and there reads a file if its cache is off. Each `stat` also takes a semaphore that all nodes share, and that a process which dies keeps.
`ClockJumpTest` now preloads `wall-clock.c`, which takes no lock. Its steps and assertions are as before, and a jump still shows at once. Files' times no longer move with it; no node in this test judges by them.

**Wrong guesses** about the failure in CI:

| Guess | What we saw |
| --- | --- |
| It was the second `up` | The whole test takes about 60 s, and this one failed after 129. |
| Another process took a port | For each of its three ports, the node exits, and `up` says so in other words. |
| libfaketime's locks starve a late node | Beside ten spinning processes, it joined in 36 s with the library and 43 s without. |
| The `ldd` that RocksDB runs hangs under libfaketime | 2,249 runs ended. |
| Two threads each initialize a class that the other needs | No cycle among the classes of a start is entered from two ends. Starts with random pauses in every initializer all came up. |
| Virtual threads hold all carriers while classes load | Six recorded starts showed none that left its carrier for a lock of the class loader. |
| A call on a virtual thread is never woken, and keeps its peer's turn | About 2,500 rounds of 25 groups that dial a late listener all ended. |
| It comes with enough starts | Under libfaketime, about 220 clusters and 180 single nodes all came up, on five cores. CI has 32. |
