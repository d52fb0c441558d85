# F618. A resolve took effect and got 429

Found by a tester of the fixes, a model. It came with [F612](F612.md).

- **How it showed.** Long polls had filled a leader's bound. A sharer's resolve then got 429, and its write was sent again all the same.
- **Cause.** The answer waits briefly for the word to reach the sharer. That wait counted as a long poll, and its refusal was passed on.
- **Fix.** `Router` then asks again with no wait.
- **Test.** `FollowUpTest`, which failed without the fix.
- **Cost.** Such an answer may still show the doubt.
- **Open.** In a bulk resolve, the sharer's row still gets that error, though it is resolved. Asking again with no wait in `BulkResolution.answer` passed on real nodes, but was too late for the release. Its test in `BulkGapsTest` is expected to fail.
