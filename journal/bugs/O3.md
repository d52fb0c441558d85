# O3. A cancel after a restore freed a shared key

Found by following the manual.

- **Showed.** The operator cancelled a workflow whose page the old cluster had sent, and one that shared its key paged again.
- **Cause.** The cancel cleared the write, which then counted as certainly not applied.
- **Fix.** A cancel does not clear a write with a shared key. The workflow ends, and the doubt stays with the key until a person resolves it.
- **Test.** `LastingDoubtTest.aCancelAfterARestoreEndsTheWorkflowAndFreesNoKey`, which failed before. The original case holds.
- **Cost.** Such a key needs a resolve as well as the cancel.
