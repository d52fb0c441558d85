# A worker's heartbeat waits behind a virtual thread

**Found by** CI, which refused 8abbe8c3: `CostlyRepliesTest.mcpResultsOfManyValues` ran into its 300 s. The worker's log was not kept.

**Trace.** About 200 runs on busy cores passed. In one of 18 more, a flight recording showed the worker's own thread blocked for 6.3 s on its selector's `interruptLock`. The next longest wait was 16 ms.
A link is dropped after 8 to 10 s of silence. Reports are lost meanwhile, and the test's leader never asks again. We did not see that last step happen. A real leader would take the worker for lost, and put its open writes in doubt.

**Cause.** MCP sessions run on virtual threads, with one carrier, and they parsed and evaluated their results there.
One that meets a held monitor is unmounted. Once the JVM has chosen it to go next, it wakes no other waiter until that one has run.
The carrier first runs the threads that its own have woken, so a hundred results in a row can keep it from that one.

**Fix.** Inflating, parsing and evaluating run on one platform thread, on which lines take turns. The carrier only passes messages on.

**Test.** `IdleCarrierTest` counts the bytes that carriers allocate for a result of 1.2 MB: 86 MB before the fix. `CostlyRepliesTest` now fails at once on a lost link, with the worker's log.

**Cost.** Two more hand-overs between threads for each reply, and one for each call.

**Wrong guesses.** A deadlock between the rooms for replies and values; a carrier that is pinned in class loading; a first link that timed out.
