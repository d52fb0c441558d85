# NW6: beside a service, an MCP write's error read as a time-out

- **Found by.** The tester of the workers' fixes, a model.
- **Cause.** The fix of [FW6](FW6.md) reports such a write as overdue, and that report had no reason.
- **Fix.** From format 5 it has one. A pool's worker sends it only to a gateway that reads that format, which drops it until the cluster has reached it.
- **Cost.** None.
- **Test.** `StdioServersTest.anErrorSparesAServiceThatAnEarlierWritesScriptStartsMeanwhile`.
