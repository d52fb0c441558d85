# The final check of 0.4, and its rehearsal

The checker's new rules, and these runs, are by a tester who wrote none of the product.

## The commands

Both need root on Linux, for a network namespace and loop devices.

```sh
apt-get install nodejs gcc libc6-dev libfaketime nftables iproute2 util-linux e2fsprogs xfsprogs   # Node.js 20

FORKLINE_JAVA_OPTS=-Xmx1200m rigs/checker/main.mjs --project . --port 14000 --seed 1 \
  --coordinators 5 --replicas 5 --shards 12 --replace-after 25 --deadly --keep

bin/forkline faults --seconds 600 --partitions --clocks --disks --pool --seed 50912
```

| | Cores | Time |
| --- | --- | --- |
| The whole checker | 16 that nothing else uses. It fills 6, even at its lightest rates. | About 65 minutes: 40 for its episodes, 8 for the growth and the regions, and 12 for the epilogues. That is added up from the runs below, since none was whole. |
| The same for 6 cores | Add `--shards 6 --workers 3 --rate 1 --workloads first,ops --scenes drills,corrections,gets,git,people,bucket,backup,firings,settings,stale`. It used 40% of them between faults. | The same |
| The fault run | 12 or more. For 6, add `--rate 25 --workers 3`. | The seconds that it is given, and 3 minutes |

The growth and the regions need no option, and come last. The rebuild needs `--replace-after`. A part whose program is missing is left out, so read the line "Promises with no case in this run".
To fit a shorter time, make a file `skip-NAME` in the scratch directory for each episode that can go. Start a run in the background with `setsid`.

## Every run

All were on 10 January, on six cores, with `-XX:TieredStopAtLevel=1`. In runs 7 to 9, a whole CI shared those cores, at a load of 90 to 160 on 32. So no time in them is a figure.

| | Commit, seed | What | Result |
| --- | --- | --- | --- |
| 1 | `ca876437`, 6501 | Five replicas, `--deadly`, every workload and scene, `--rate 1 --mixed 2` | **Cut short** after 5 episodes, since the cores were 94% busy. **V89 and V107 failed**, both by the rules' mistakes. |
| 2 | `ca876437`, then `fa444103` | Three trials of the new stories, on one coordinator | In the first two, the rig's own definitions were refused. The third passed. |
| 3 | `ca876437`, 6502 | Three power cuts in elections, and then every episode of regions, from three replicas | **V53 and V89 failed**, for the second find. **V214 and V215 failed**, since the rig gave `recover` a wrong option. |
| 4 | `ca876437`, 6503 | Four coordinators lost a majority five times under load, twice around a growth | **The fifth stopped the cluster**, which is the first find. Until then no write took effect twice, and all 74 lost answers had been given after the survivor was cut off. The rules that forbid any loss failed, as they must. |
| 5 | `fa444103`, 6504 | The new stories, a lost region, a lost majority, a restore from a bucket, and `init` | Passed. It is the saved record of the checker's test. |
| 6 | `1f0e8914`, 6505 | The fault run for 6 cores, with `--seconds 360` | Passed: 9,000 workflows and 30 faults, with a power cut. It drew no wrong clock for a coordinator. |
| 7 | `20bf26f8`, 6506 | The checker for 6 cores | **V78 and V81 failed** in the sixth episode: a paused coordinator woke to a SIGHUP. The shell that had started the run ended during that pause, which is the likely sender. All else held, also in four epilogues. |
| 8 | `20bf26f8`, 6507 | The workload `newer`, through five episodes | **V54 failed twice, and V89 once.** Not traced to the end: see below. |
| 9 | `e880222c`, 6506 | Run 7 again with `setsid`, without the episodes that time left no room for | Passed: 26 of 64 episodes, with both deadly ones, three power cuts in elections, a growth, a lost region and its rebuild, and the epilogue `days`. It took 30 minutes. |
| 10 | `e880222c`, 6508 | An upgrade from `4cd04b30` under load, and then people, git and the bucket | Passed |

## Finds

| What | State |
| --- | --- |
| [A lost majority forgets a growth](bugs/forgotten-growth.md), and its shards stay stopped. | Open. The 500 that came with it is mended. |
| An optional read at a tool that was down took up to 394 s, not 15 s, while a fault came about every 30 s. With no fault it took 16 s. | [Narrowed](bugs/copies-without-end.md) since. After a change of leader, [a lost copy](asking-about-copies.md) may have caused each refusal for one `timeout`, and each change begins that anew. Nothing but a `deadline` bounds the sum. |

## Rules that changed

| Rule | Why it was wrong | Now |
| --- | --- | --- |
| V107 | It took a probe's cache buster for a badly escaped argument. | It ignores that one parameter. |
| V53, V89 | They counted guesses and hedges as extra calls, but not early reads. Nor did they know of lost copies. | Both count. The failing tool's `timeout` is 3 s, since at 30 s an election would excuse nearly everything. V89's forgery now follows a 503, whose time is not spared. |
| Any scene | One that threw left its rules with no cases, and the run passed. | The run fails. |

## Leads

- Run 8's V54: two replies of 2.5 s passed a time-out of 0.6 s. A worker does not count the time in which it is starved, which fits, but no stall was recorded. Repeat it on idle cores.
- Run 8's V89: a read with 1 s of `retry_for` went on for 46 s, beside hedges and hand-overs. The product spares any failure at a server that extra calls have filled, and the rule only a 429. The product is right: a full server answers 503 too, and [the manual](../docs/reference/limits.md) gives any failure there one minute, which no new leader renews.
- In run 9, a restart of all five coordinators with one wrong clock held submissions for 54 s, and one without for 27 s. No rule bounds that.
- By reading alone, no fault was found in the vote's file, the early segment, the leases without a sync, or `init`. The power cuts were of ext4 on loop devices, which keeps the order of a directory's changes.
- No rule covers schedules and hooks, which are not built. Nor one an issuer's withdrawn key, what a backup uploads, a lost majority's locks, or a region that is lost in mid-move.
