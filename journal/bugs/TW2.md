# TW2: an MCP write whose reply waits for room is put in doubt

**Found by** the tester of clients and connectors. Behind a slow line, 20 of 60 writes with replies of 1 MB stayed in doubt, though their server had answered at once.

**Cause.** The MCP library got a fixed time-out of its own, which knew nothing of the worker's waits. A resumed stream's was fixed too.

**Fix.** The library's never comes. Each request has ours, which leaves those waits out.

**Test.** `ToolCallerTest.anMcpWriteIsNotChargedForItsWorkersWaits`, seen failing. In the tester's case, all 60 now complete.

**Cost.** None.
