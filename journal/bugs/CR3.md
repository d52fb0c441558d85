# CR3. A wrong guess's open call made the real read get 409

Found by the tester of the core.

- **Showed.** A tool rejects a copy of a running query. The real read met a refuted guess there, and the workflow failed. So did two steps with one query, and a retry that met its overdue attempt.
- **Cause.** Copies were looked for only among the attempts of one version.
- **Fix.** `RequestCopies` follows a workflow's open attempts by tool and arguments. A rejection that met one is tried again, as [RC1](RC1.md) tells.
- **Tests.** `ConflictTest.aReadThatMeetsARefutedGuessAtItsRequestIsSentAgain` and the next, which failed before.
- **Cost.** A bad request fails only once its copies have ended.
- **More of the kind.** A guess that was lost with its worker or leader is covered by [CR4](CR4.md). A 409 is tried again for a `timeout` if any workflow had a guess open at the tool.
- **Other statuses.** A busy tool always has some guess open, so the rule for a 409 would delay every 404 by a `timeout`. Each node now tells the server's ledger a hash of each guessed request, and asks it before a rejection stands. Only a guess with that hash, which was not itself rejected, brings a retry. `GuessedCopyTest` and `ConflictTest.norDoesA400ForIt` show it.
- **Their cost.** Every rejection of a read stands about 0.2 s later, or 3 s if the ledger's shard has no leader. Reports of format 5 name each guess twice, and once more for each second that it is open. Earlier formats do not ask.
