# K16. A failed sync at a segment's close, and a close with no bound

Found by the project's own journal, as a model read it. These are the two parts of K16 in `replication`.

- **How it showed.** Neither was run.
- **Cause.** Ratis only logs a sync that fails as it closes a segment. By its source every entry has been synced before that, so we found no way to lose one there. `Engine.close` waited for Ratis without a limit.
- **Fix.** `LogFiles` syncs the closed segment, through a handle that was open before, when it meets the next. A `Fuse` halts the node if a close takes two minutes, since files that may still be written can be neither used nor deleted.
- **Test.** `LogFilesTest.aClosedSegmentIsSyncedBeforeTheNextCounts`: it failed with that sync taken out. `HungStopTest` has a node in a process of its own exit with 70, once for a hang in Ratis and once for one in the machine.
- **Case.** It has none.
- **Cost.** One more sync for each 2 MiB of log.
- **On the way.** At first the fuse covered only Ratis's close, and no test halted a node. A machine that hangs in `apply` stops the supervisor a step earlier, so that half of `HungStopTest` failed. The fuse now covers that step too.
