# GY3: a job's small result is queued again while it waits

Found by the tester of the fixes of slow lines. It is older than those fixes, and no wrong answer was seen.

- **Shows.** At 512 kbit/s, 100 jobs with results of 30 kB took 105 s, where the line needs 47. Copies still filled the line after the end.
- **Cause.** By reading: the leader renews each job every 2 s, and `HeldReads.renewOne` then reports its small result again, though the first copy still waits.
- **Fixed in 0.4** by [staging](../staging.md): a link carries each report once. The 100 jobs take about 50 s. Tests: `PoolLinkTest.aJobsResultCrossesOnceHoweverOftenItIsRenewed`, and the planted bug `queue-a-result-again`.
