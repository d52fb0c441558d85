# F86. A starved leader found no heir, and stalled a shard for 5.3 s

Found by CI, in `ShortRunTest.anUpgradeFromTheFirstReleaseUnderLoadBreaksNoPromise`. Nothing was lost.

- **Showed.** A coordinator was starved of CPU 2 s after its restart, while the others were handing its shards back. Six hand-overs timed out, and one submission took 5.3 s where 5 are allowed.
- **Cause.** The node did win three of those shards, and knew 1.6 s later that it was sick. But an heir had to have been fit for 15 of the node's own pulses, which all but stop while it is starved. Any election, such as these, makes a peer unfit for a moment, and starts that count again.
- **Fix.** A node that must give all its shards away takes any peer that is fit now, and prefers one that has been so for long.
- **Test.** `MoverTest.norForAnHeirToHaveBeenFitForLong`, which fails without the fix. The fault run is unchanged.
- **Case.** On two cores, a restarted node was stopped for 195 ms of every 255 once it had taken four shards. The slowest submission of each round took 6.5, 2.7, 7.3 and 2.6 s before, and 2.0, 3.2, 3.3 and 0.8 s after. In all four old rounds it found no heir for 2.6 s or more, with peers that had no lag. Rounds that starved it sooner seldom let it lead: 17 before the fix took at most 2.1 s, and 6 after it at most 2.9 s.
- **A wrong guess.** We first blamed the election after a failed hand-over, and made the leader try a second member (`SecondSuccessorTest`). That stays, but could not have helped here. A workflow's id gives its shard, and the slow answers all came in the starved node's turns on the CPU.
