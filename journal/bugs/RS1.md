# RS1: a restore failed the reads of a pool whose workers it refused

- **Found by.** The tester of restores, a model.
- **Showed.** While the operator had yet to run `token keep`, a pool's reads failed with "has no worker". One was an optional check for a silence, so a silenced service was paged.
- **Cause.** A pool was excused for 15 s after a node's start, but its workers get 503 for as long as its token awaits keeping.
- **Fix.** `PoolRoster` excuses a pool while its token awaits keeping, and for 15 s after. One whose token was dropped or made anew is excused until the restore's hold is released.
- **Test.** `PoolRosterTest.aRestoredPoolIsExcusedUntilItsWorkersCanBeBack`, and the one after it.
- **Cost.** Those workflows wait for the operator.
