# DU2. A replica spun as it stopped, and its node exited

Found by the tester of disks and history, from a hang of `FullDiskTest` in 4 of about 520 runs.

- **How it showed.** Three seconds of disk errors left a replica burning a core. Two minutes later the watchdog ended the whole coordinator.
- **Cause.** Ratis 3.3.0 stops by waiting until its applier has applied all that is committed. If the applier throws during that wait, as it does on a closed log or a failed read, it can neither go on nor end.
- **Fix.** `Engine` tells the applier to end where it is before it closes Ratis. The machine is halted by then, so the backlog would have been skipped anyway. A start that fails half way now stops in the same way, under the watchdog that it lacked.
- **Test.** `ApplierStopTest` holds the applier until Ratis waits for it, and then closes the log. It hangs without the fix.
- **What does not work as a test.** Holding `apply` and failing the replica: the supervisor waits for the machine before it closes Ratis. So the test has Ratis begin to close by itself, as it does after a failed write.
- **Cost.** One more reach into Ratis's private parts. Its main branch has since mended the applier, so this can go with an upgrade.

`FullDiskTest#aLogThatIsKeptForAnAbsentReplicaLeavesTheReserveFree` had also failed once, for a fault of its own. No snapshot begins while one is being published, and the log since the last but one always stays, so it counted on quick snapshots.
It now slows them, and has its last two entries wait for the snapshot before. Its entries and bounds are the same. That form failed 1 of 20 runs, in which the leader gave up its log. Eight elections [reproduce that](../second-reading.md), through a cap on entries that the story now lifts.
