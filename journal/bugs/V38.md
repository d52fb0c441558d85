# V38: a shared key outlasts its window after its leader has stood still

Found by the checker's whole run, in 2 cases of 1,636. It is **open**.

- **Showed.** A key with a window of 3 s was shared 8.4 s after its tool's reply. With a coordinator stopped for 6 s as the write arrived, the next workflow shared it in 1 of 2 tries, and in 0 of 2 with no pause.
- **Cause.** `WriteDriver.onOutcome` dates the reply by the report's age as it left the worker. Its time in a socket or a mailbox is not counted.
- **Not done.** To cap that date by the release and the call's time could free a key early, since a worker's stalls are no part of that time. A fix needs the worker's clock in the report.
- **Test.** `StretchedTimesTest.aKeysWindowRunsWhileItsReportWaitsInAPausedLeader`, marked.
