# RC4: a paused worker sent a write past its workflow's deadline

The tester of the core read this in the code, and a tester of the fixes saw a write arrive 2.6 s late.

- **Cause.** An attempt was valid for 4 s or more from its release, however near the deadline was.
- **Fix.** It is valid only until the deadline, as told on the worker's clock.
- **Not chosen.** To add the time that is left to the worker's last reading. That can be 2 s old, so a write would have been refused that long before its deadline. The time since the reading arrived is added too.
- **Test.** `StopAndHoldTest.aWorkerThatGetsAWriteLateMayNotSendItPastItsWorkflowsDeadline`, which failed before.
- **Cost.** A write is refused early by the time that a heartbeat takes to arrive.
