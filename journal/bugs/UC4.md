# UC4: `resolve` accepts more outputs that must fail

**Found by** the tester of the fixes in the core. Each lost the page that followed.

| Cause | Fix |
| --- | --- |
| A skipped step's reader was passed over once its expression met a later reply. | `Foresight` takes that step for a part of the output. |
| A later `for_each`'s length and items did not reach that step's readers. | `SwayedSteps` gives the step an outline, with a gap for each reply. |
| The known part of a text went to its tool only for placeholders, and not for `+`. | `OpenTexts.sketch` keeps it. |
| The other way: a good output was refused for a loop over a later reply, which may be empty. | Such a loop is not sure to be reached. |

**Tests.** `OutputCheckTest.anOutputThatFailsAStepByWayOfAnother…` and `theKnownPartOfAText…`. All 13 new rows were seen failing. `soIsNoneThatALaterReplyOrAGuardMaySave` has the outputs that must pass.

**Cost.** As [TC5](TC5.md)'s. The first version refused true replies: see [XW2](XW2.md).
