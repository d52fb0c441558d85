# CR3. A wrong guess's open call made the real read get 409

Found by the tester of the core.

- **Showed.** A tool rejects a copy of a running query. The real read met a refuted guess there, and the workflow failed. So did two steps with one query, and a retry that met its overdue attempt.
- **Cause.** Copies were looked for only among the attempts of one version.
- **Fix.** `RequestCopies` follows a workflow's open attempts by tool and arguments. A rejection that met one is tried again, as [RC1](RC1.md) tells.
- **Tests.** `ConflictTest.aReadThatMeetsARefutedGuessAtItsRequestIsSentAgain` and the next, which failed before.
- **Cost.** A bad request fails only once its copies have ended.
- **Left.** Another workflow's guess at the same query, and a refuted guess of an earlier leader that no step adopts.
