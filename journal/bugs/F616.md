# F616. `apply` put back a tool whose runbook had been applied

Found by a tester of the fixes, a model. It came with [N2](N2.md).

- **How it showed.** The runbook's answer was lost. The new runbook then ran on the old tool, and a DELETE lost its filter.
- **Cause.** `Undo` ran after any failure, also after one that may have taken effect.
- **Fix.** It runs only after a refusal. Otherwise `apply` says that the document may be applied, and to apply again.
- **Test.** `RareAnswersTest`, which failed without the fix. Its test of the undo had used an unreadable answer for a refusal, and now uses a 409.
- **Cost.** An `apply` that exits with 5 leaves its earlier documents applied, as one that is killed does.
