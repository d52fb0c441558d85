# The testers' leads about disks, growth and restores

Each run named here was made once, on real processes, unless it is a test.

| Lead | Verdict |
| --- | --- |
| 410 after an upgrade and a growth; no answer after a restore | [Reproduced, and mended before any release](bugs/KN3.md) |
| The database copies its blobs without asking for room. | [Mended](bugs/DU1.md) |
| A joiner that names one address waits for no copy. | [Mended](bugs/OT3.md) |
| A held claim is replayed. | [Mended](bugs/held-claim-made-again.md) |
| A restart forgets a write that was settled late. | [Mended](bugs/settled-history-outlasts-a-restart.md) |
| A coordinator that never joins waives the budget. | [Mended](bugs/budget-waived-for-ever.md) |
| `ForklineNoticeLost` misses a loss before the first scrape. | [Mended](bugs/lost-notice-before-the-first-scrape.md) |
| `get` advises cancelling what is cancelled. | [Mended](bugs/cancel-advised-after-the-end.md) |
| A restore's step 4 cannot revoke a pool's token. A vanished worker's notice counts as lost only after a day. | Gaps of the manual, which now has both |
| Ids fill the budget in a growth. | None. At 84% of the budget, none of a sample of 550 got 410. The parent now drops moved alerts' reminders too, which no test shows. |
| Hung writes delay an `end` step. | None. With 1,200 large writes hung or waiting, all 32 such workflows completed in time. |
| `recover` exits with 0 when two of three are dead. | None since [OP3](bugs/OP3.md). It exited with 1, and named both. |
| One sync of a history file fails. | None. The replica restarted. With the other two disks wiped, it gave back all 90 outputs. |
| A lower budget frees nothing on a full disk. | With 100 MiB free it did. With 14 MiB no replica starts, as the manual says, and it waits for `room on the disk`. |
| Keys of 0.1 across a growth | None of 12 paged again. See [KN7](bugs/KN7.md). |
| A snapshot fits only in place of the old store. A namespace is deleted during a backup. | `FullDiskTest` and `BackupOfDeletionTest` have them. |
| A repeated `resume` gets 410 once the history has expired. | As any request about an expired workflow. It starts nothing twice. |
| `cancel --all --restored` leaves out a new workflow that shares a restored key. | Meant, by reading: that is a new incident. |
| An old node gives 404 for a new route, or calls a new backup damaged. | Those are the old release's answers. |

## Not settled

- Seed 65001's mismatches in [cold-start](cold-start.md). Its benchmark needs 8 cores for each cluster, and was not run again.
- A replica that once stopped and started after a failed heartbeat. Its cause was not kept.
- Not run: preparations across a growth, a copied disk on another machine, and deleting a namespace with a job open.

## Tests that had not been seen to fail

Those of [RS3](bugs/RS3.md), [RE4](bugs/RE4.md) and [LE3](bugs/LE3.md) fail on an assertion once their fixes are switched off.
RE4's case holds: none of 794 submissions was refused. So does [FD3](bugs/FD3.md)'s: none of 550 workflows got 410.
