# F73. A silent worker used up a write's retry time

Found by a tester of the fixes. It is what remained of [F49](F49.md).

- **Showed.** A worker was paused for longer than `retry_for`, and then said that it had not sent the page. The next attempt's 429 left the page in doubt.
- **Cause.** The time in doubt was not given back.
- **Fix.** When a sender reports to a write that is in doubt, all but the tool's time is given back.
- **Test.** `WriteRetryTimeTest.norDoesADoubtThatASilentWorkerEnds`, which failed before.
- **Case.** The finder's script holds, 1 run of 1.
- **Cost.** It needs format 3.
