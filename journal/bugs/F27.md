# F27. `recover` did not bring in an empty coordinator

Found by a tester of the fixes.

- **How it showed.** With one node dead, one restarted and one wiped, nothing was served however often `forkline recover` ran. It had worked at db653faf.
- **Cause.** Three, all from this round. The fix for [S4](S4.md) made an empty node wait, and its way out had not landed yet. Then that node made its replicas only after the round that needed them. And a new rule in `Sender` held back any entry that omits a follower, also those from before it joined, so an empty member of a grown group got none.
- **Fix.** `recover` asks again for up to 8 s while a group has not resumed. `Sender` holds back only an entry that Ratis does not count by yet.
- **Test.** `RecoverTest`, which fails with a single round, and `GrownGroupTest`.
- **Case.** The tester's script failed once more with only the first cause mended, as did three variants made to find the rest. With all three it passes, and so does `stale`, 1 run each.
- **Cost.** A `recover` that cannot succeed says so 8 s later.
