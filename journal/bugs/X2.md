# X2. A write that waited for room was recorded as timed out

Found by a stress test.

- **Showed.** 63 and 76 of 200 writes were committed as in doubt, and none of those had reached the tool.
- **Cause.** The leader timed the step's `timeout` from the first answer that the attempt was open, which its own node gave while the order waited.
- **Fix.** From format 3 the worker says how long the tool has had the attempt, and `Senders` goes by that. In every format, an order that waits in the coordinator starts no clock.
- **Test.** `WriteAttemptsTest.aWaitForRoomIsNoPartOfAStepsTimeOut`, which failed before. The original case holds.
