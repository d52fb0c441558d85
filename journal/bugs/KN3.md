# KN3 and KN9. Workflows got 410 after a growth, or no answer after a restore

Seen once each, by the tester of the third release and in a fault run. Neither was traced then, and their data is gone. No release had the cause that is shown here.

- **Cause.** A [large result was lost](large-result.md) from its table of contents. A `GET` then broke off. A growth's copy [took the gap for expiry](KN2.md), so the workflow got 410 and left the lists.
- **Why that is KN9's cause too.** Its run was written down in 06de47ee, which had history files and came three minutes before their fix, 3b2ca77e.
- **How it was shown.** Three coordinators of 467f7b0b were upgraded one by one under load, grown, backed up and restored. Results had 8 bytes to 140 KB. Every workflow was read, compared with the tool's reply, and looked for in the list.

| Upgraded to | Workflows | After the growth | After the restore |
| --- | --- | --- | --- |
| The parent of 3b2ca77e | 529 | 1 got 410 and was unlisted, and 21 gave no answer | 1 and 66 |
| 3b2ca77e | 454 | All right | All right |
| This release | 534 | All right | All right |
| The same, with two growths and a pause in or after each | 539 | All right | All right |
| The same from 76b0e516, with a wiped disk and a kill during the copies | 678 | All right | All right |

Only workflows with a result over 32 KiB were harmed. Their number was not the tester's 18, whose load is not known.

- **Tests.** `HistoryFilesTest#aLargeResultOutlastsARestartAndThenExpires`, and two of large results in `GrowthFactsTest`.
