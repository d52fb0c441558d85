# F32. A bulk resolve failed the sharers of a sender that had carried on

Found by a tester of the fixes. It is what remained of [U5](U5.md).

- **Showed.** `resolve --all --applied` gave `null` to a sender with `on_doubt: continue`. Its sharer was reported as refused, took the `null` all the same, and failed.
- **Cause.** `BulkResolution` knew a doubt only by its workflow's phase, so one whose step had carried on was resolved unchecked.
- **Fix.** It takes the doubt that the workflow shows, so the sender is judged with its sharers.
- **Test.** `BulkTest.aSenderThatHasCarriedOnIsJudgedWithItsSharers` came later, and fails with the fix taken out. The finder's script holds: both rows are refused for the missing field, and the sharer stays in doubt.
