# TC9. An early read was retried past its `retry_for`

Found by the tester of the core.

- **Showed.** Behind a held write, a read with `retry_for: 0s` called its failing tool for as long as the hold lasted.
- **Cause.** No early attempt is charged to the step, and nothing else bounded them.
- **Fix.** Early retries get a `retry_for` of their own. The read then waits for its turn, with all of the step's time.
- **Test.** `EarlyRetriesTest`, which failed before.
- **Cost.** A tool that recovers meanwhile is called only in the step's turn.
