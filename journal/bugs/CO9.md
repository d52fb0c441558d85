# CO9: a running group's page named the wrong tool

- **Found by** the tester of the console.
- **Showed.** It waited for a tool that had answered up to 15 s before.
- **Cause.** The stream of events looked at the state only when a step, the status or the doubts changed, or to keep the connection alive.
- **Fix.** With `statuses`, it looks every 2 s, unless the workflow only waits, with no group or list open.
- **Test.** `SideBySideTest.aRunningGroupNamesAToolThatHasNotAnswered`.
- **Cost.** One question to the leader every 2 s for each such stream.
