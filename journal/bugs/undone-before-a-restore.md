# A restored workflow went on from a write that had been undone

**Found by** the tester of undo, a model. A node was drained, backed up, and undrained by a cancel. The restored workflow asked only about its next write, and one with no write left completed.

**Cause.** A restore doubted only the writes to come. An undo changes one that is past.

**Fix.** A restored workflow with anything to undo asks once whether that still stands (`RestoreQuestion`). The doubt of its next write names those steps. With no write left it waits for an approval, whose refusal leads to the undos, and each of those asks too.

**Not built.** A doubt of its own about the last undo, straight after the restore, would be plainer. It would have to displace a timer, an approval, or an open write with its key, and give each back afterwards.

**In bulk.** A word on the write answers both questions, and a bulk list shows no reasons, so at first any bulk resolve answered this one unseen, with or without `--send-rest`.
It now leaves such a workflow out, unless the request says `not_undone`, and always leaves out a restored doubt of an undo (`UndoQuestion`). To refuse them all would have left thousands to resolve singly.
The question was also missing from a workflow that is set aside, and from one whose cancel waits to undo. Both have it now.

**Left.** The step is shown as the backup has it.

**Test.** `RestoredUndosTest`. On real processes, after a lost majority, such a workflow completed before the fix, and asks now. `BulkTest` and `RestoreTest` have the bulk request.
