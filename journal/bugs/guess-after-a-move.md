# After a wait, a guess took one pool's value to another

Found by a tester of the fixes, in a unit test.

- **Showed.** A workflow read a value in one pool, and that tool then moved. After a `wait`, a guess echoed the value to the new pool.
- **Cause.** Only the planner remembered the move, and a wait, a resume or a new leader makes a new planner.
- **Fix.** A new planner neither guesses nor learns if the tool of a confirmed step has left the pool in which the workflow began. A tool can also move away and back unseen, so a planner that begins with a pool's values in hand takes no clue from any pool.
- **Tests.** The last two of `PoolValuesTest`, which failed before.
- **Cost.** After a wait, such a workflow still guesses, but not by what its pool has said.
