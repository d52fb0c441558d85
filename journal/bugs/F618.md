# F618. A resolve took effect and got 429

Found by a tester of the fixes, a model. It came with [F612](F612.md).

- **How it showed.** Long polls had filled a leader's bound. A sharer's resolve then got 429, and its write was sent again all the same.
- **Cause.** The answer waits briefly for the word to reach the sharer. That wait counted as a long poll, and its refusal was passed on.
- **Fix.** `Router` then asks again with no wait.
- **Test.** `FollowUpTest`, which failed without the fix.
- **Cost.** Such an answer may still show the doubt.
- **In bulk.** A sharer's row is asked for again with no wait. `BulkGapsTest` was marked as failing until then.
