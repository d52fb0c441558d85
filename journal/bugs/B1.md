# B1. The form for a doubt accepted an output that failed a workflow

Found by a test in a browser, by a model.

- **How it showed.** It asked only for what the viewed workflow reads, and called an item's reply the step's output.
- **Cause.** The state told nothing of other runbooks, or of what a loop reads.
- **Fix.** The form also asks for `needed_by_sharers`, says that the answer counts for all, and says that it is one item's. `Trails` follows selections through loops, bindings, built lists and a later step's `item`, so `steps.x.map(t, t.id)` asks for `/id`. The key `*` stands for each item. It only advises, and is worked out at the first doubt.
- **Test.** `NextStepsTest`, which failed before, `NeededPartsTest` and `NeededOutputTest`. `TruthTest` tries the form, and was not run without its fix.
- **What went wrong on the way.** A first version kept an item's place through `sortBy` and `reverse`, and so asked only the first reply for what `[0]` reads.
- **Case.** There is none.
- **Cost.** A field that a loop reads of only some items is asked of all. A value that passes through text, as by `json.encode`, is not followed.
