# The end of a workflow that was set aside left writes unshown

Found by a reader who [compared the documents with the promises](../weaker-rows.md).

- **Showed.** Such a workflow was cancelled, or failed at its deadline, in the middle of a write step. Its state had no word of the pages that the step had sent, but an error that said so.
- **Cause.** Only a turn makes a step's record, and a parked workflow has none. The state showed settled items only while their workflow lived.
- **Fix.** From format 5, `UnrecordedWrites` makes an item of each write that is applied, or parked with an unknown outcome. The end is marked `setAside`, and its state then keeps `members`.
- **Not chosen.** To commit a step. That needs the runbook, which may be what throws. A refused write gets no item, since a resume would inherit it and never send it.
- **Test.** `UnrecordedWritesTest` and `MemberViewTest`. The simulator's rule that every effect is shown no longer excuses such an end from format 5.
- **Cost.** One more component in an end. The end is one entry of the log, so the new items keep their values only up to 128 KiB. A resume is still refused where it was.
