# A later page was signed before its pause

From [a tester's lead](../leads-of-workers.md).

- **Cause.** AWS refuses a signature that is some minutes old, so a long `Retry-After` would fail the read.
- **Fix.** It is signed as it leaves.
- **Cost.** None.
- **Test.** `PagesTest.aPageIsSignedAfterItsPause`.
