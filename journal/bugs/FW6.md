# FW6: a later unknown write killed the service that an MCP write had started

- **Found by.** The tester of the fixes of writes, a model.
- **Showed.** A completed write started a service with `nohup`. Another workflow's `isError` killed it.
- **Cause.** Such a process looks just like the helper of [FW1](FW1.md), which must not outlive `sender_stopped`.
- **Fix.** Only the server and what its failed call is known to have started are killed. While an older process that could be a helper runs, the worker withholds the outcome, and reports the write as open and overdue. Every leader takes that for a doubt without `sender_stopped`. It holds up no drain. From format 5 that report carries the tool's error; before, the doubt reads as a time-out, and the worker logs the error.
- **Wrong guess.** That this needs a new kind of outcome. An HTTP write that waits for a late reply is in just this state.
- **Cost.** A helper is not stopped at the time-out. Beside a service in the server's session, `not_applied` needs force.
- **Test.** `StdioServersTest.aSenderHasNotStoppedWhileAnOlderProcessMayBeMakingItsWrite`, and the two after it.
