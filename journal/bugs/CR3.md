# CR3. A wrong guess's open call made the real read get 409

Found by the tester of the core.

- **Showed.** A tool rejects a copy of a running query. The real read met a refuted guess there, and the workflow failed. So did two steps with one query, and a retry that met its overdue attempt.
- **Cause.** Copies were looked for only among the attempts of one version.
- **First fix.** `RequestCopies` followed a workflow's open attempts by tool and arguments. A rejection that met one is tried again, as [RC1](RC1.md) tells.
- **Tests.** `ConflictTest.aReadThatMeetsARefutedGuessAtItsRequestIsSentAgain` and the next, which failed before.
- **Cost.** A bad request fails only once its copies have ended.
- **More of the kind.** A guess that was lost with its worker or leader is covered by [CR4](CR4.md). A 409 is tried again for a `timeout` if any workflow had a guess open at the tool.
- **Tried, and undone (UC1, UC3).** In ebeb762d each node told the server's ledger a hash of each guessed request, and asked it before a rejection stood. We had expected guesses at a bad request to be too brief to count. A tester showed that in a storm one is always open: a true 404 held each page for 22 s, against 1.9 s in `parallel`. It also missed the guesses of a node that had stopped.
- **Ended** by [asking about copies](../asking-about-copies.md), for any status and any workflow's copy. `ConflictTest.norDoesA400ForIt` and `CopiesAcrossShardsTest` show it.
