# GW7: `resolve` refuses a true reply that `+` joins with a slash (open)

Found by the tester of clients and connectors. It is what the fix of [XW5](XW5.md) leaves.

- **Shows.** `steps.w.image + '/' + steps.l.v` goes to a tool that parses what follows a slash. The true reply gets 400, and the workflow completes with it once it is forced. Nothing wrong is committed.
- **Cause.** The runbook's own slash is in one piece with the output, and `OpenTexts.plain` takes every slash out of that piece.
- **Not tried.** A fix must keep the two apart across `+`, which is evaluated before the pieces are followed. Each of the last three fixes here caused another refusal, and a refusal can be overridden.
- **Test.** `OutputCheckTest.norIsOneThatGoesWithTheRunbooksOwnSlash`, marked.
