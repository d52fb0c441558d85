# G5. A real 409 was retried after any refusal

Found by the tester of commit and rollback.

- **Showed.** After one 429, a rollback was retried through four 409s, and applied.
- **Cause.** Every attempt but the first counted as a resend.
- **Fix.** A 409 is retried only if an earlier attempt may be running, even one that a person wrote off.
- **Test.** `WriteAttemptsTest.aConflictFailsTheStepIfNoEarlierAttemptCanBeRunning`, which failed before. The original case holds.
