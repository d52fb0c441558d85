# KB5. A step failed for a copy of its own overdue early read

- **Showed.** On real processes, an early read stalled past its step's `timeout`. In its turn the step got only 409s, and read as `null`. The serial run's one call succeeded.
- **Cause.** Any attempt that the step had given up passed for one that the serial run would have met.
- **Fix.** One that left early is a copy like any other.
- **Cost.** If the tool is slow for every call, such a step fails later, by the rest of the early read.
- **Test.** `EarlyReadsTest.oneThatIsOverdueIsStillACopyThatTheSerialRunWouldNotMeet`.
