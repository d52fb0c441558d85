# F11. Two faults in resends: the leader's half

Found by the second tester of the core.

- **Showed.** A 409's `Retry-After` was ignored. After a `not_applied`, one 502 put the write back in doubt, under the time of the attempt that had been ruled out.
- **Cause.** The worker did not know which attempts are resends. The tool's window never started afresh after a resolve.
- **Fix.** The leader marks a resend, whose 409 the worker then reports with its pause. An unforced `not_applied` starts the window afresh.
- **Test.** Two stories in `WriteAttemptsTest`. Both failed before. The finder's script holds.
