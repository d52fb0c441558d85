# GW7: `resolve` refused a true reply that `+` joins with a slash

Found by the tester of clients and connectors. It is what the fix of [XW5](XW5.md) left.

- **Showed.** `steps.w.image + '/' + steps.l.v` goes to a tool that parses what follows a slash. The true reply got 400, and the workflow completed with it once it was forced.
- **Cause.** To see whether an objection is the output's fault, the check took every slash out of the known piece of the text. The runbook's own slash is in that piece too.
- **Fix.** The slashes are taken out of the output itself, and the runbook is evaluated once more with that. So whatever the runbook adds stays, by `+`, `join`, a placeholder or a list of items. Only an objection costs that second evaluation.
- **Not chosen.** To keep the pieces apart across `+` would have mended one operator.
- **Cost.** If the output without slashes never reaches that call, the output is accepted. And where a placeholder holds more than a path into the output, only a slash is held against it, as with `+`.
- **Tests.** `OutputCheckTest.norIsOneThatGoesWithTheRunbooksOwnSlash` and the one after it.
