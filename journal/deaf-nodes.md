# Why a coordinator went deaf, and what keeps a node from it

Twice a coordinator started, began its first elections, and then answered nobody. Its timers and its log went on. Neither left a thread dump,
and 441 more starts did not hang. [Earlier guesses](bugs/alive-and-deaf.md) had all failed.

## Finding it

| Attempt | Result |
| --- | --- |
| 15 starts of a cluster with one carrier for each node | None hung. |
| 326 fresh JVMs, in which 50 virtual threads dial, greet and use `MessageCodec` | None hung. |
| A flight recording of every contended monitor in nine starts | No virtual thread left its carrier for a lock of the class loader, which had been the suspect. But the loader takes the `Cleaner`'s list while it holds a jar, and so does any thread that opens or closes a file. |
| A program whose virtual threads open files and load classes, beside platform threads that load classes | It hung in its 22nd run. |
| Real restores on two cores, with the JDK's `CleanableList.insert` patched to hold its lock for 1 ms | **6 of 8 hung**, each with the cycle below in a coordinator's dump. |

1. A candidate asks for votes on a virtual thread, which syncs the vote and closes the file. It finds the `Cleaner`'s list locked, and leaves its carrier.
2. A platform thread loads a class. It holds the jar's monitor, and waits for the same list.
3. Two virtual threads need a class from that jar. They wait inside the JVM, so they keep both carriers.
4. The list is freed. The JVM makes the first thread its successor, and wakes nobody else until that one has run. It never gets a carrier.

The patch only widens a window. That the two original hangs were this one is reasoned: it fits their moment and all that went on or stopped.
**The pulse still ran in those dumps**, so a watchdog of the pulse alone would have missed it.

## Options

| Option | Result | Kept |
| --- | --- | --- |
| Platform threads for replication and the coordinator | The same patched restores: 0 of 12 hung, with spare carriers too. The small program: 0 of 137 runs, against 7 of 137. | yes |
| Platform threads for the API and MCP too | Not built. A request or a call may wait for long, and thousands may. A thread for each would let a flood end the node, and a bounded pool would let one tenant's waits keep out another's requests. | no |
| Spare carriers while all are blocked, for those two | By itself, in the small program: 0 of 137 hung, and 2 took 3 s in place of under one. | yes |
| The same, starting one virtual thread to wake the scheduler | Stuck at two carriers. The pool signals only when a queue was empty or is full, so it now gets empty tasks until a carrier starts. | no |

`ArchitectureTest` keeps virtual threads out of the two modules. `SpareCarriersTest` builds the cycle step by step.

## The watchdog

It watches a coordinator's pulse, which waits for the network's threads, each worker's own thread, and the virtual threads' scheduler.

- **It counts naps of 20 ms, and reads no clock.** A pause or a collection adds one nap. Ticks of a second would count a row of long pauses in full.
- **No second counts in which any thread is inside a call to a file.** A beat can wait for a disk through a logger's lock, a future or a class, and such chains cannot all be followed. A node that hangs while its disk does too stays until the disk is back.
- **It uses no logger and loads no class from a jar**, since either may be what is stuck.

On real nodes, none exited after a clock's jump by a day each way, 75 s of a frozen file system under data and logs, 45 s of `SIGSTOP`,
or four minutes beside eight spinning processes for each core. `DeafNodeTest` suspends one thread of each role with a debugger, beside paused and cut-off nodes.
A hang before the node has started its pulse is not watched.

Of the 2,000 starts on busy cores that were the goal, only 24 were run: those 12 restores, and 12 new clusters, three at a time on four cores. None hung.
Beside two spinning processes for each of two cores, a start took 140 and 141 s, against 120 and 143 s before. Beside eight, neither build was ready in four minutes.
