# XP3: on a slow line, a burst of small writes put writes in doubt

Found by the tester of the fixes in workers. It is what our fix of [VW3](VW3.md) left.

- **Showed.** At 512 kbit/s, about 250 of 300 writes of 3.3 kB were carried on in doubt, and never sent.
- **Cause.** Only reads waited for the line's window, so inquiries stood behind seconds of writes.
- **Fix.** Writes wait too, in turns of their own. The coordinator answers inquiries about those that have not left.
- **Test.** `SlowLineTest.norDoesABurstOfSmallWrites`, seen failing.
- **Cost.** A write that comes too late for its worker crosses the line again.
- **Not traced.** One control with no throttle failed alike, on cores that it shared with three other clusters.
