# XW5: `resolve` still refused a true reply that `+` joins to a later one

Found by the tester of the last fixes. It is what the fix of [XW2](XW2.md) left, and was never released.

- **Showed.** `steps.w.image + ':' + steps.l.version`, at a tool that parses the version. The true reply got 400.
- **Cause.** The runbook's own `:` is in one piece with the output. To make that piece harmless took the `:` out, and the objection went with it.
- **Fix.** Only its slashes are taken out, which is the misfit that [UC4](UC4.md) found.
- **Test.** `OutputCheckTest.norIsOneThatGoesWithTheRunbooksOwnPunctuation`, seen failing.
- **Cost.** Another misfit in such a text is accepted.
