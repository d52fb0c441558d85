# The last fault runs before 0.3.0

Every run of 9 January that looked into [KN46](bugs/KN46.md) or [the first lead](bugs/first-lead.md), on one machine of 32 cores. Other work shared its disk, and at times the run's cores.
"All" is `forkline faults --seconds 600 --partitions --clocks --disks --pool --seed 50912`, at 110 workflows a second. "Upgrade" adds `--upgrade-from` with `76b0e516`.
"Quick" is `JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1`. A run at a lower rate does not stand in for the full one.

| | Commit | Command | Cores | Result |
| --- | --- | --- | --- | --- |
| 1 | `3c7b8d2c` | All | 6 | **Stopped unjudged** at 320 s. The cores were full from the start, 20,000 workflows were open at 249 s, and the rig ran out of files. |
| 2 | `3c7b8d2c` | `--seconds 40 --rate 20 --workers 3 --only KILL_COORDINATOR`, quick | 6 | Passed |
| 3 | `3c7b8d2c` | The same for 150 s, beside 20 spinning processes | 5 | Passed. A first lead took 3.7 s. |
| 4 | `bf1cff67` | All, `--rate 40`, quick | 6 | Passed: 24,000 workflows, 41 faults, every rule exercised |
| 5 | `39ae4ca3` | Upgrade, `--rate 40`, quick | 6 | **Stopped** after two violations of `NODES_RECOVER`, both the rig's |
| 6 | `39ae4ca3` and later, with the rig's first mend | The same | 6 | **Failed**, with 283 violations |
| 7 | `312a465f`, before a rebase | `--seconds 400 --rate 20 --workers 3 --pool --only KILL_WORKER,STOP_WORKER` and the upgrade, quick | 6 | Passed. The upgrade outlasted the load, so no command ran. |
| 8 | `5ec48e14` | All | 9, and 12 from 360 s | **Failed**, with 28 violations of two rules about time. All other rules held, for 66,000 workflows and 34 faults. |
| 9 | `5ec48e14` | Upgrade | 12 | **Failed**, with 199 violations of two rules. All others held, for 66,000 workflows and 35 faults, 17 of them upgrades. |
| 10 | `bba3f4b1` | All | 20 | **Failed**, with 5 violations from one power cut that could not be made, since the machine lacked `xfs_io`. Every other rule held, `NO_STALL` too, for 66,000 workflows and 61 faults. |

Runs 8 and 9 lack `e6770d16` and all later changes.

## What the failures were

| Run | What | Cause |
| --- | --- | --- |
| 1 | No files left | The rig's. Its one process holds both the clients' sockets, 3,000 to 4,500, and the tools'. When the pool came back to 15,000 open workflows, its workers had up to 14,000 sockets to tools that declare no limit. No node had over 5,700 files. That is not mended: the run needs cores enough to keep up. |
| 5 | A pool's worker "is not up", and the format "did not stay" | An upgrade had never been run with a pool. The rig looked for a pool's workers among the cluster's own, and expected the format to wait for them. It now upgrades them after the format has risen. |
| 6 | 22 of `AT_MOST_ONCE`, 226 of `COMMAND_IS_WHOLE`, 1 of `NOTHING_LEFT` | The workers of `76b0e516` showed [SI1](bugs/SI1.md), [SI2](bugs/SI2.md) and [SI3](bugs/SI3.md). All were among the first 513 of 708 workflows of commands, which by their pace ended as the last old worker stopped. The rig now starts commands only after the upgrade. Old workers' HTTP calls are still judged. |
| 6 | 34 of `NO_STALL`, up to 8.5 s, within 4 s of each other | **Not proven.** CI had just begun on the same cores and disk, and one coordinator was dead. Twice, for 2.5 and 3 s, no shard on either other node answered a read, though the nodes heard each other and answered 503. That fits a stall of the disk that both use. No sync times were kept. |
| 8 | 27 of `NO_STALL`, up to 23 s | [Its likely cause is mended](bugs/long-election.md). The run was not repeated. |
| 8 | 1 of `NODES_RECOVER` | Open. After a second crash, the rig gives a node 60 s to be ready. This one was well after about 17 s, and on full cores then spent the documented 45 s on taking its shards back, as in [KN10](slow-starts.md). Neither limit was changed. |
| 9 | 198 of `NO_STALL`, up to 17 s | **Open, and not traced.** Nearly all fell in a cut between `c0` and `c2`, with about 8,000 workflows open on full cores. In the first bout, most shards stood still together, and the two nodes that said so had syncs of 5.8 and 1.2 s. |
| 9 | 1 of `GUESS_IS_MARKED` | The rule's mistake, [since mended](bugs/starved-tools.md). The call's arguments came from a real reply, 80 ms old, and every node was killed before that step was committed. The step is optional, and then failed for want of the pool's workers, so the serial run has other arguments. The rule allowed for a lost failure, but not for a lost success. |
