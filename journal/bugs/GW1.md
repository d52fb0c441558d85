# GW1: on a slow line, reads with small replies were made again and again

- **Found by.** A tester of pools, a model.
- **Showed.** At 512 kbit/s, 70 reads of 30 kB with `timeout: 5s` had not ended after 1,073 calls. With the default time-out, 174 of 240 items failed as unsent, though the tool had answered each.
- **Cause.** Every result waits for the line's window, but only those over 32 KiB were listed in `ReadsDelayed`. The leader gave the others up, and their repeats joined the same queue.
- **Fix.** A pool's worker lists its small results that wait, with each heartbeat. The 240 items then took 240 calls and 129 s, of which the line needs 113.
- **Test.** `WaitingReportsTest.aSmallResultIsAnnouncedUntilItHasLeft`, which fails without the fix.
- **Cost.** A few bytes a heartbeat for each result that waits.
- **Left.** So that the lists cannot fill the line, they name at most 2,000 reads a second. With more results waiting than that for each second of `timeout`, reads may still be made again.
