# F98. After a lost worker, a true 409 was retried until the deadline

Found by a tester of the fixes. It came with [F312](F312.md).

- **Showed.** A read with `on_error: continue` always got 409. After its worker was killed it was retried for 12 s, the workflow's deadline passed, and the page after it was never sent.
- **Cause.** For one whole `timeout`, any 409 passed for the answer to a copy.
- **Fix.** With a deadline, that lasts for a tenth of the time that is left at most. No pause outlasts it.
- **Test.** `ConflictTest.theWaitForACopyTakesATenthOfTheTimeToADeadlineAtMost`, which failed before.
- **Case.** The finder's script holds, 1 run of 1.
- **Cost.** In such a workflow, a 409 that a lost copy causes for longer than that fails the step. Without a deadline the wait costs only time, so it still goes past `retry_for`.
