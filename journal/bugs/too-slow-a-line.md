# A large write on a pool's slow line never left, and never failed

- **Found by.** Reading, after a run in which 600 kB crossed a slow line several times.
- **Cause.** An attempt must leave its worker within 4 s, which doubles up to 64 s. One that comes too late counts as the cluster's own delay, which extends `retry_for`. So a line that needs longer kept its workflow for ever.
- **Fix.** In a pool, an attempt that has had the longest time and still came too late is charged, like a wait for a pool with no worker. The step fails unsent after its `retry_for`, and its error names the line.
- **Run.** With 1 MB at 16 kB a second, the write failed after 332 s.
- **Reads.** One whose tool has a limit gets 32 s, and was still running after six minutes there. From the fifth late order in a row, its time is now charged too. With 600 kB on that line, it failed unsent after 190 s. `PoolsTest.soDoesAReadWhoseToolHasALimit` failed before. No speculation is lost.
- **Not chosen.** To go on doubling. Leaders of the last release take 64 s for the bound when they date a shared key or free a place.
- **What failed.** The first try asked for the attempt's time anew, got none since it was still open, and so also charged one that a draining worker gave back at once.
- **Test.** `PoolsTest.aWriteThatNeverCrossesItsLineInTimeFailsUnsent`, which failed before, and the story after it.
- **Cost.** A pool's worker that has no room for a write for minutes on end now fails it too.
