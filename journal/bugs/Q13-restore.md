# Q13. The rows of the restore itself

Found by the tester of the operator's tools. The other rows are in [Q13](Q13.md).

- **How it showed.** Releasing a restored cluster lifted the backup's own hold unseen, and the hold's text let the old cluster run for too long. A restore that was killed left a directory that neither started nor took another. A token that was changed after the backup was accepted.
- **Cause.** A level has one hold, and nothing marked a restore as unfinished.
- **Fix.** The restore's hold names the one that it replaces, and says when the old cluster must have stopped. A running restore leaves a mark: no node starts on it, and the next restore clears it.
- **Test.** `FounderTest`. Both of its stories fail without the fix.
- **Case.** `small-promises` was not run again. Its check of the changed token must still fail: nothing in a backup can know a later token. What that led to is mended in [Q1](Q1.md).
