# closed-listeners: a test's port took a connection after its listener was closed

- **Found by.** CI, in `HttpCallsTest.aRefusedConnectionAppliesNothing`.
- **Showed.** A write to a closed `ScriptedTool` ended as `Unknown`, "Connection reset". The worker was right: it had connected and sent.
  Looped on busy cores, the test failed 75 of 5,284 times, and in 44 of those the closed tool even answered. After the fix, it failed none of 5,083.
- **Cause.** `ServerSocket.close` only wakes a thread that is inside `accept`. The kernel listens until that thread has left.
  Of 1,500 connections made right after `close`, 584 were not refused with a virtual thread in `accept`, 124 with a platform thread, and none with no thread or after a join.
- **Of the same kind.** `FreePorts` looked at a port by listening on it. A process that starts meanwhile holds a copy of that listener for a moment, and 11 of 4,000 binds after the look failed.
  A port that the kernel picked may also go to another JVM as soon as it is closed.
- **Fix.** `ScriptedTool.close` joins its thread. Tests that need a refusal take their port from `FreePorts`, which now binds without listening.
- **Wrong guess.** That the JDK's `HttpServer.stop` does the same. It refused all of 500.
- **Test.** `FreePortsTest.lookingAtAPortLeavesItFreeThoughProcessesStartMeanwhile`, which failed before.
- **Cost.** None: the product is unchanged.
