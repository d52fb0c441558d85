# F517. `apply` put a tool back under workflows that had a new runbook

Found by the tester of clients and connectors, a model. It is what remained of [F410](F410.md), [F616](F616.md) and [N2](N2.md).

- **Showed.** A file moved a filter from a runbook into its tool, and a later runbook was refused. `DELETE /pods` left with no filter, from workflows that had begun with the new runbook, and from all later ones if the runbook could not be put back.
- **Cause.** A workflow keeps its runbook and calls each tool as it is now. So no order of undoing is safe once a new runbook has been stored, and the earlier fixes only changed the order. The undo also went on past a document that it could not put back.
- **Fix.** `Ties` groups the documents by calls of changed tools. A group with a replaced tool and a changed runbook, a colleague's too, stays, and `Rollout` applies its other runbooks. Any other group goes backwards, and stops at its first obstacle. A document that got only 429s counts as not applied, so the undo is tried. Whatever stays is listed.
- **Test.** `StoppedApplyTest`: 7 of its 9 failed without the fix, and the other two keep the undo where it is safe.
- **Case.** DELETEs with no filter, one run each: `stuck` 3 of 3 before and 0 of 3 after; `running` 8 of 247 before and 0 of 1 after. In that last run 43 workflows failed, which fits old runbooks failing unsent on the new tool, as after any `apply`. Their errors were not read.
- **A fault of that fix.** A tester found that an unchanged runbook could tie a refused one's tool to the group, so its DELETEs lost their filter needlessly. Now a refused runbook's tools go back if no changed runbook calls any of them, though the unchanged one then has an old tool and a new one. `butNotAtThePriceOfARefusedRunbookThatCouldBeWhollyAsItWas` failed before.
- **Cost.** A refused runbook that shares a replaced tool with an applied one stays old, on the new tool. `apply` says so, and to hold its writes. Only storing all the documents in one change would avoid that, which needs a new format and was not tried. `StoppedApplyTest.aRefusedRunbookIsNotLeftOnANewTool` is expected to fail.
- **Failed runs.** Three `api` tests failed with no leader or at a deadline, at a load average above 300, and passed at about 110.
- **Closed.** `POST /apply` stores all the documents in [one change](../runbooks-and-their-tools.md), so nothing is undone. `ApplyTest` and `ApplyDuringUpgradeTest` replace `StoppedApplyTest`.
- **A fault of that fix.** `Forkline-Request` counted on no POST, so a try of an `apply` that a proxy delivered late undid a later one. A tester found it. `LateCopiesTest.anApplyDoesNotUndoALaterOne` failed before.
