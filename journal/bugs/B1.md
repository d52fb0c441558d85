# B1. The form for a doubt accepted an output that failed a workflow

Found by a test in a browser, by a model.

- **How it showed.** It asked only for what the viewed workflow reads, and called an item's reply the step's output.
- **Cause.** The state told nothing of other runbooks, or of what a loop reads.
- **Fix.** The form also asks for `needed_by_sharers`, says that the answer counts for all, and says that it is one item's. **Still open:** for `steps.x.map(t, t.id)` it knows only that the whole reply is read, so it refuses `null` but names no field. That needs paths through a loop's variable, which the compiler does not keep.
- **Test.** `TruthTest`, which was not run without the fix. The open part is `NextStepsTest`, marked as a known bug.
- **Case.** There is none.
- **Cost.** None.
