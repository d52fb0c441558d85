# F321. A restored write that stays held shares a later write whose window is over

Found by a tester of the operator's tools. **Open.** It came with 1331ad41.

- **Showed.** A workflow waits at a keyed page under its runbook's hold, and is in a backup. After the restore, another runbook pages under that key, with a window of 5 s. The hold is released 20 s later. The restored workflow completes with `shared_from`, and nobody is asked. The page that it shares is newer than its own incident.
- **Cause.** `KeyClaim.beginsAt` dates the wait from the restore, whichever hold kept it, so any later receipt that is still stored counts as made during the wait.
- **Fix.** None was tried: it was found too shortly before the release to change safely which writes share a key.
- **Test.** `RestoreTest.aWriteThatStaysHeldSharesNoLaterWriteWhoseWindowIsOver`, marked `@KnownBug`. The workflow completes, where it should be in doubt.
