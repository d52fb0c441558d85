# FW6: an MCP write's service dies with its server unless it has a session of its own

- **Found by.** The tester of the fixes of writes, a model.
- **Showed.** A completed write started a service with `nohup`. Another workflow's `isError` killed it.
- **Cause.** Such a process looks just like the helper of [FW1](FW1.md), which must die.
- **Still open.** Sparing it was tried, and paged twice. It is safe only if the doubt then lacks `sender_stopped`, and a worker's report of an end cannot say that in this format.
- **Test.** `StdioServersTest.anErrorSparesAServiceThatIsStillInTheServersSession`, which is expected to fail.
