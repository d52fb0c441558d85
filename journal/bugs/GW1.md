# GW1: on a slow line, reads with small replies were made again and again

- **Found by.** A tester of pools, a model.
- **Showed.** At 512 kbit/s, 70 reads of 30 kB with `timeout: 5s` had not ended after 1,073 calls. With the default time-out, 174 of 240 items failed as unsent, though the tool had answered each.
- **Cause.** Every result waits for the line's window, but only those over 32 KiB were listed in `ReadsDelayed`. The leader gave the others up, and their repeats joined the same queue.
- **Fix.** A pool's worker lists each small result that waits, at the next heartbeat and then once in each of its tool's `timeout`. The 70 items then took 70 calls and 36 s, of which the line needs 33.
- **What failed.** To list them all with each heartbeat, up to 2,000 a second. On a real link an id takes about 20 bytes, so the lists took most of the line:

  | 4,000 reads, `timeout: 5s` | Before | With each heartbeat | Once in each `timeout` |
  | --- | --- | --- | --- |
  | Replies of 600 bytes | not ended after 159 s and 43,457 calls | not ended after 157 s | 55 s, 4,000 calls |
  | Replies of 60 bytes | 18 s | 27 s | 16 s |

- **Test.** `WaitingReportsTest.aSmallResultIsAnnouncedUntilItHasLeft`, which fails without the fix.
- **Cost.** Those 20 bytes for each result that waits, in each `timeout`.
- **Left.** The lists name at most 1,000 reads a second. With more results waiting than that for each second of `timeout`, reads may still be made again.
- **Replaced in 0.4** by [staging](../staging.md). The gateway makes the lists, off the line, so that bound is gone. The 4,000 replies of 600 bytes take 42 s. Its test is now in `PoolLinkTest`.
