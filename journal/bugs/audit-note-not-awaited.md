# An act's audit entry was sent once, and not awaited

A lead of a tester, from reading. It was not shown on real processes.

- **Cause.** `recover` and bulk decisions must work with no metadata leader, so their entries were proposed once, after the act. No leader, or a kill just after the answer, lost the entry.
- **Fix.** `AuditNote` holds the answer back for up to 2 s, and proposes the same command up to 600 times.
- **Cost.** One round of the metadata log for each such request. If there is no leader and the node is killed too, only its own log has the act.
- **Test.** `AuditNoteTest`.
