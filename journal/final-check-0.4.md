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
| The whole checker | 16 that nothing else uses. With `--shards 6 --workers 3 --rate 1 --mixed 1` it keeps 8 about 87% busy. | 62 minutes in run 11: 35 for its episodes, 6 for the growth and the regions, 5 for the last reads, 11 for the epilogues and 3 for the verdict |
| The same for 6 cores | Add `--shards 6 --workers 3 --rate 1 --workloads first,ops --scenes drills,corrections,gets,git,people,bucket,backup,firings,settings,stale`. It used 40% of them between faults. | The same |
| The fault run | 12 or more. For 6, add `--rate 25 --workers 3`. | The seconds that it is given, and 3 minutes |

The growth and the regions need no option, and come last. The rebuild needs `--replace-after`. A part whose program is missing is left out, so read the line "Promises with no case in this run".
To fit a shorter time, make a file `skip-NAME` in the scratch directory for each episode that can go. Start a run in the background with `setsid`.

On 20 cores, three clusters can share the work: give each a part of the episodes with `--only`, and a third of the scenes with `--scenes`. One also takes the growth, the regions, the scenes `backup` and `bucket`, and the epilogues.
A loaded cluster takes 6 cores even so, so start the third once that one is in its epilogues. A promise then lacks a case only if all three name it.

## Every run

All were on 10 January, on six cores up to run 10 and then on eight, with `-XX:TieredStopAtLevel=1`. In runs 7 to 9, a whole CI shared those cores, at a load of 90 to 160 on 32. So no time in them is a figure.

| | Commit, seed | What | Result |
| --- | --- | --- | --- |
| 1 | `ca876437`, 6501 | Five replicas, `--deadly`, every workload and scene, `--rate 1 --mixed 2` | **Cut short** after 5 episodes, since the cores were 94% busy. **V89 and V107 failed**, both by the rules' mistakes. |
| 2 | `ca876437`, then `fa444103` | Three trials of the new stories, on one coordinator | In the first two, the rig's own definitions were refused. The third passed. |
| 3 | `ca876437`, 6502 | Three power cuts in elections, and then every episode of regions, from three replicas | **V53 and V89 failed**, for the second find. **V214 and V215 failed**, since the rig gave `recover` a wrong option. |
| 4 | `ca876437`, 6503 | Four coordinators lost a majority five times under load, twice around a growth | **The fifth stopped the cluster**, which is the first find. Until then no write took effect twice, and all 74 lost answers had been given after the survivor was cut off. The rules that forbid any loss failed, as they must. |
| 5 | `fa444103`, 6504 | The new stories, a lost region, a lost majority, a restore from a bucket, and `init` | Passed. It is the saved record of the checker's test. |
| 6 | `1f0e8914`, 6505 | The fault run for 6 cores, with `--seconds 360` | Passed: 9,000 workflows and 30 faults, with a power cut. It drew no wrong clock for a coordinator. |
| 7 | `20bf26f8`, 6506 | The checker for 6 cores | **V78 and V81 failed** in the sixth episode: a paused coordinator woke to a SIGHUP. The shell that had started the run ended during that pause, which is the likely sender. All else held, also in four epilogues. |
| 8 | `20bf26f8`, 6507 | The workload `newer`, through five episodes | **V54 failed twice, and V89 once.** [Both were traced later](#failed-rules-traced). |
| 9 | `e880222c`, 6506 | Run 7 again with `setsid`, without the episodes that time left no room for | Passed: 26 of 64 episodes, with both deadly ones, three power cuts in elections, a growth, a lost region and its rebuild, and the epilogue `days`. It took 30 minutes. |
| 10 | `e880222c`, 6508 | An upgrade from `4cd04b30` under load, and then people, git and the bucket | Passed |
| 11 | `7b6b7031`, 6511 | **The first whole run:** five replicas, `--deadly`, every workload and scene, all 64 episodes and all five epilogues. The cores were about 87% busy. | **V58 failed once, and V132 15 times.** The other 221 rules that had cases held, in 5.8 million cases, on 122,000 workflows. Only the upgrade's promise had no case. Run 13 overloaded the restores, which outlasted their 5 minutes, so the last ones were judged on few cases. |
| 12 | `7b6b7031`, 1 | One coordinator, no fault | Passed. It is the saved record of the checker's test. |
| 13 | `967416ae`, 65131 to 65133 | A trial of three parts side by side, with one coordinator and one worker each, on full cores | **V89 failed in all three, and V132 in one**, where a starved node took over 15 s to listen. |
| 14 | `46b38f53`, 65143 | The part with the growth, the regions and every epilogue | Passed, in 15 minutes |
| 15 | `b18bc101`, 65152 | The part that upgrades from `4cd04b30`, cut to four episodes on purpose | **V89 failed once.** All else held. |

## The last runs

| Commit, seeds | What | Result |
| --- | --- | --- |
| `455ce3b4`, 160001 | `forkline faults` for 600 s, with partitions, clocks, disks and a pool, on 12 cores | Passed: 70,969 workflows |
| `d7cfb497`, 17001 to 17003 | The checker in three parts, on 20 cores that were 83% busy: five replicas, `--deadly`, an upgrade from 0.3, a growth, a lost region and every epilogue | Every rule held, in 4.5 million cases, and every promise had some. Time ran out for two of the 64 episodes. |
| With [the last fix](bugs/skipped-pause-stays-charged.md), 17004 | Those two episodes | Passed |
| `63ba3f55`, 300,000 from 20000000 | The simulator | **Four failed:** 20053978, 20104639 and 20179949 by the simulator's faults, and 20296602 for [a paused node](bugs/paused-node-vouches.md). All are mended. |
| `d7cfb497`, 350,000 from 30000000 | The simulator, until time ran out | **Ten failed.** Six are mended by that last fix: 30016574, 30072587, 30126300, 30135911, 30172044 and 30259016. Open are [30044068](bugs/parked-item.md), [30139896](bugs/dropped-pause.md), [30322093 and 30349862](bugs/two-untraced-seeds.md). |

[A loss of power](climb.md#a-loss-of-power-on-the-last-code) ran on separate machines. No whole CI ran after the last fix: `core`'s tests, `SimulationTest`, and lint up to the simulator did.

## Failed rules, traced

None was a fault of the product.

| Run, rule | Cause |
| --- | --- |
| 8, V54 | A worker counts no time in which its thread is over 25 ms late, and adds such stalls up. The rig sees only the pauses that it deals. With a step's `timeout` of 0.6 s and replies of 2.5 s, a worker beside four spinning processes accepted 2 replies of 8. Idle, before and after, it accepted none of 16. That is the documented rule, so V54 stays, and needs idle cores. |
| 8, V89 | By reading, since its record is gone: [the manual](../docs/reference/limits.md) spares any failure at a server that extra calls may have filled, and the rule spared only a 429. |
| 11, V58 | Two calls came 1.2 s apart at a rate of one in 4 s. A worker that had just started sent nothing for its first 3.1 s, and the rule allows 2.5. The calls before and after kept their 4 s, so no token was made twice. The manual names this limit. The rule stays. |
| 11, V132 | The rig asked two new coordinators before they listened. The regions' episode had not noted that it added them. |
| 13, V89 | With one worker, an early read arrives just after the instant reply to the step before it, so the rule did not see it. And the rule let the spared minute run on through an outage, which the product does not. |
| 15, V89 | The rule saw no early read, so it spared no 429. But a timeline shows one 30 s before: it left 0.6 s before its turn, while a cold worker still held the earlier step's reply. A tool cannot tell such a read from a timely one, so V89 can accuse falsely while early reads are rare, as just after a start. It did so before this day's changes too. |

## Finds

| What | State |
| --- | --- |
| [A lost majority forgets a growth](bugs/forgotten-growth.md), and its shards stay stopped. | Mended since, but for two narrow cases |
| An optional read at a tool that was down took up to 394 s, not 15 s, while a fault came about every 30 s. With no fault it took 16 s. | [Narrowed](bugs/copies-without-end.md) since. After a change of leader, [a lost copy](asking-about-copies.md) may have caused each refusal for one `timeout`, and each change begins that anew. Nothing but a `deadline` bounds the sum. |

## Rules that changed

| Rule | Why it was wrong | Now |
| --- | --- | --- |
| V107 | It took a probe's cache buster for a badly escaped argument. | It ignores that one parameter. |
| V53, V89 | They counted guesses and hedges as extra calls, but not early reads. Nor did they know of lost copies. | Both count. The failing tool's `timeout` is 3 s, since at 30 s an election would excuse nearly everything. V89's forgery now follows a 503, whose time is not spared. |
| V53, V89, again | They added up three excuses for the same gap. In run 11 that excused 14,900 s of the 7,900 s that 418 failing reads took. | A gap counts once, which leaves 7,600 s. That alone failed two reads, so the rules got what the product is allowed: a failure beside an open extra call, and an election anywhere in the gap, while which a failure waits. The second rests on the design: in one of the two, the record cannot show which the product went by. They also have run 13's two corrections. The records of runs 11 and 13 pass. |
| V107, again | It allowed a buster on any call. | Not on a serial step's first. |
| V132 | See run 11. | Those nodes get the 30 s that any added one gets. |
| V240 | Its forgery could repeat an act that the rule does not judge. | It is caught, as is V241's. |
| Any scene | One that threw left its rules with no cases, and the run passed. | The run fails. |

## Leads

- V89 is still weak: it excuses 96% of the retries' time, since the failing tool shares its server with early reads. A server of its own would mend that.
- By reading only: after a cancelled growth, a second one, and a `recover` that no witness of the second attends, the metadata takes shards in use for unused ones. It may then [found them anew](bugs/unused-shard-loses-its-majority.md). That case already needs a backup.
- In run 9, a restart of all five coordinators with one wrong clock held submissions for 54 s, and one without for 27 s. There is [no fixed wait](bugs/restart-with-a-wrong-clock.md), and run 11 took 13 s and 15 s. No rule bounds that.
- By reading alone, no fault was found in the vote's file, the early segment, the leases without a sync, or `init`. The power cuts were of ext4 on loop devices, which keeps the order of a directory's changes.
- No rule covers schedules and hooks, which are not built. Nor one an issuer's withdrawn key, what a backup uploads, a lost majority's locks, or a region that is lost in mid-move.
