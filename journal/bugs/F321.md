# F321. A restored write that stayed held shared a later write whose window was over

Found by a tester of the operator's tools. It came with the fix of [F94](F94.md).

- **Showed.** A workflow waits at a keyed page under its runbook's hold, and is in a backup. After the restore, another runbook pages under that key, with a window of 5 s. The hold is released 20 s later. The restored workflow completed with `shared_from`, and nobody was asked.
- **Cause.** Its wait was dated from the restore for every write, so any later receipt that was still stored counted as made during the wait.
- **Fix.** A claim has both times. The restore's counts only for a write of the old cluster: one whose receipt is no later than the restore, or is marked `restored`. For any other, the wait begins when the hold ends. If the key is free by then, the write is put to a person, like any restored one.
- **Test.** Five stories in `RestoreTest`, from `aWriteThatStaysHeldSharesNoLaterWriteWhoseWindowIsOver` on. Three of their runs guard the sharing that must stay.
- **Case.** On real processes, the workflow shared the page before the fix and is in doubt with it, 1 run of each.
- **Cost.** Two fields of format 3: `Claim.restoredAt` is sent, and `Receipt.restored` is stored.
- **Not taken.** A receipt's time and its resolve cannot stand in for the mark: a new write that a person calls applied has both too.
- **What was left.** Another tester found that a held write misses the old cluster's receipt once a new write has displaced it, since `sharesDisplaced` goes by a doubt that it never showed. A person is asked, and nothing is sent unasked. No fix was tried. `RestoreTest.evenIfANewWriteHasTakenTheKeySince` is expected to fail.
- **In the end.** That is a stated limit of promise 2, and the story expects the doubt.
