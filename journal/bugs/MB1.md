# A word on a sharer answered its sender's question about undos (fixed)

- **Found by** a tester, on real processes.
- **What happened.** After a restore, a workflow with an undoable step was in doubt at a write with a shared key. The old cluster had undone that step. A person resolved another workflow that shared the write, whose doubt says nothing of undos. The first then completed, and nobody had been asked.
- **Cause.** Any resolved write of a workflow's own counted as [the answer](undone-before-a-restore.md), wherever the word had been given.
- **Fix.** No write with a shared key counts, for its sender as for its sharers. The next write asks again, or an approval before the end does. So whoever resolves the sender itself is asked twice. To avoid that, each stored resolution would have to say where it was given.
- **Test.** `RestoredUndosTest.aWordOnASharerDoesNotAnswerForItsSender`.
