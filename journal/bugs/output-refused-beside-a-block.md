# A true output was refused in a runbook with a block

- **Showed.** Seed 25377. `resolve` got 400 for the tool's own reply, since a later step "would fail" on `steps.s3[0].value`, a reply that was yet to come.
- **Cause.** `DryEvaluation` knows the outline of a list that the output gives its items, and which rows of the tried list are open. It went by a path's own names. With a block anywhere in the runbook a path stands for a `Formula`, and the outline's gaps were taken for replies.
- **Fix.** Each path is first written out as the paths into steps' outputs that it stands for.
- **Tests.** `OutputCheckTest.besideABlockTheRepliesOfAListThatItGivesAreStillUnknown` and the two after it.
- **Left.** A list that is read whole through a block's input or output counts as unknown while a row is open, so a misfit there is not foreseen.
