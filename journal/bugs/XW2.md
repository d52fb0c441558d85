# XW2: `resolve` refused true replies of sound runbooks

Found by the tester of the fixes of writes. It came from our fixes of [TC5](TC5.md) and [UC4](UC4.md), and was never released.

| Showed | Fix |
| --- | --- |
| Two steps had opposite `if`s, and a page read whichever ran. The branch for the skipped one was taken to run. So were fallbacks, and loops over a later list. | A read of a step that the output sways counts only if no later reply can avoid it. |
| The reader had `on_error: continue`. | Such a reader does not count. |
| A tool objected to a joined text because of what filled its gaps. | The objection must go when only the output's own part is made harmless. |

**Tests.** Nine rows of `OutputCheckTest.soIsNoneThatALaterReplyOrAGuardMaySave`, and `anObjectionThatAnotherOutputWouldGetToo…`, seen failing.

**Wrong guess.** One of those rows was in our first test, and failed. We took it out, since a direct read of the output behind such a branch is refused too. But a runbook guards its skipped steps by later ones all the time.

**Cost.** Such a misfit is accepted if the later reply then takes that branch, as the promises allow.
