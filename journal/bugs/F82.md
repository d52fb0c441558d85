# F82. A worker voted for its own machine's wrong clock

Found by a tester of the fixes. It came with [D6](D6.md).

- **Showed.** One coordinator of three stayed dead. Another came back three hours fast, beside a worker with `locks`. The cluster took the fast time, repeated a page, and cut a `wait` short.
- **Cause.** A worker counted as a witness unless it had a coordinator's place. A place is narrower than a machine: `locks`, a container or another user each make a new one.
- **Fix.** Every place begins with its host's boot id, and that is now compared. Nothing new is stored or sent.
- **The first fix was not enough.** The finder's script still failed with `nolocks`, where all nodes are in one place and the clock is faked for each process. A worker in the place of both coordinators now speaks only for the earlier clock. That one is not before the saved time, so it is wrong by no more than the outage has lasted.
- **Test.** `WorkerClocksTest.norHasOneThereWithLocksOrAnotherUserOrContainer` and `ClusterClockTest.aWorkerBesideBothDoesNotMakeAFastClockWin`. Each failed before its fix.
- **Case.** The finder's script holds, with a cluster that waits and says why. With `nolocks` it failed after the first fix, and holds after the second. D6's `fast` held after each. Each ran once.
- **Why such a worker still counts at all.** Two processes that are faked slow, by less than the outage, look exactly like D6's `fast`, where one is faked fast. No rule gets both right, and only the second is a single wrong clock. On a real machine neither arises: the two coordinators read their one clock again, and agree.
- **Cost.** Two coordinators that disagree now wait for an operator if every worker is on one of their machines. Without Linux there is no boot id, and virtual machines on one host each have their own, so workers there still count.
