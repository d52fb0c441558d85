# KN46: a long fault run with a pool failed, and never cut a pool's worker off

- **Found by.** A run of `forkline faults --pool` with every kind of fault.
- **Showed.** 122 steps had failed with no refusal. Those printed said "pool site has no worker", after a kill of all nodes. Twice a cut of a pool's worker dropped no packet.
- **Cause.** Both were the rig's. After a kill of all, it starts the pool's workers only once the cluster is ready, and an optional read rightly gives up after 15 s without one. The rule knew no such failure. The firewall cut the nodes' ports, but a pool's worker dials the API's.
- **Fix.** `PoolWatch` records when a coordinator runs and no worker of the pool has begun to dial. A step may fail for want of one only if such a time covers its `retry_for`. The cut takes the API's ports, as in the set-aside work.
- **Test.** `ExcusesTest.aStepThatFailsForWantOfAWorker`. The first run's record was not at hand, so its 122 failures were not judged again.
- **On the way.** Two runs on full cores abandoned 7 and 1 jobs. A trace showed one job's clock standing still for 5.9 of 8.9 s, which is the bug `late-job-clock`.
- **Run again**, on four shared cores. At the default 110 workflows a second, and at 20, the cluster fell ever further behind, and those runs were stopped unjudged. With `--rate 6 --workers 3 --shards 6` and no optimizing compiler it passed: 600 s, 46 faults, 29,639 steps, and every rule exercised.
- **And again**, at the default rate on five cores, one of which also ran a lint. Only 3,585 workflows had ended by 454 s, with 20,000 open. From about 360 s the rig had used up its own 20,000 files, and could not start `nft` or a node. It reported `NODES_RECOVER` four times, and `NODES_STAY_UP` twice, each of those beside such a failed start. It was stopped unjudged. Most of those files are the tools' sockets, once the cluster has fallen behind.
- **At the full rate**, on nine to twelve cores, no step failed unexcused, but two rules about time were broken. [The last runs](../final-fault-runs.md) has those, and the runs with an upgrade.
