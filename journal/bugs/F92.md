# F92. `forkline test` read pages unlike a worker

Found by a tester of the clients. A lead in [F80](F80.md) had its last part.

- **Showed.** A 404 to an announced page ended the list, so a test passed where a cluster fails. A part of a cursor was left over from the page before. Replies had their keys sorted, which shows only in a failure's message.
- **Cause.** The command had a page loop of its own, and the worker's fixes never reached it. It did not tell a resend either, so a 409 to one was judged as a refusal.
- **Fix.** Both use `Paging`.
- **Test.** `TrialPagesTest`, whose three tests failed before. No test covers the 409. The finder's script holds, 1 run of 1.
