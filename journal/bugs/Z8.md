# Z8. A resolve with no output made a runbook undo its write

- **Showed.** `POST /resolve` as `applied`, with no output, committed `null`. A later `if: steps.open == null` then rolled back a write that had been made.
- **Cause.** Only clients and the bulk route looked at what is read of an output.
- **Fix.** [The leader checks it](../resolved-outputs.md), and answers 400 unless the request has `force`. `forkline resolve --output null` no longer counts as force.
- **Test.** `ResolvedOutputTest`, `CheckedOutputTest`.
