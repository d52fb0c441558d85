# The outside cases on 0.4

All 287 of [the testers' cases](final-cases.md) ran once on 7b6b7031, unchanged, and **266 held**. Of the other 21, one found a bug, 3 cannot hold, 11 are outdated, and 6 failed on full cores.

## How they ran

Six to nine ran at once on ten cores, beside builds, for 50 minutes. Those cores were 91% busy, which was more than we had meant. `stalls` and `record6` ran first, four at once.

The first 15 of the rest took 3.5 minutes, mostly to start JVMs. So 226 light cases then ran their nodes with `-XX:TieredStopAtLevel=1`. All but the first 50 or so had the caches of `forkline train`, as a release has.
`core`, `heavy`, `stress`, `stalls`, `record6` and those that fill a heap kept both compilers. A hook copied the nodes' logs before each case deleted them, except in the first runs of `stalls` and `record6`.

## The product was wrong

`growth/no-growth-after-a-cancel` broke, since [an unused shard had lost its majority](bugs/unused-shard-loses-its-majority.md). That is fixed in 3e0e2b15.
On 10a546e3 the case held, and so did `growth/removal-never-ends-after-a-cancel`, `reshape/abandoned-growth-drops-history`, `reshape/growth-loses-a-runbook` and `leads/growth-counts-workflows-twice`.

The case meets the bug only by a race, so a copy with 24 shards made it certain. That broke on 7b6b7031, failed with the first third of the fix, and held with all of it.

## Cannot hold

`oncall/silence-over-a-safe-restart`, `clients/silenced-alert-runs-again` and `known/founder-captures-workers` ended [as on 0.3](final-cases.md#cannot-hold).
The fourth, `restores/key-of-0.1-repeats-during-the-upgrade`, now holds, since its upgrade is refused.

## Outdated

Each was run unchanged first, and stopped where the rule says. **Every copy held at its first run.** A model wrote the copies, and nobody else had read them when this was written.

| Rule | Case | What its copy changes |
| --- | --- | --- |
| A majority that comes back empty waits for consent. | `operations/reply-of-a-lost-term`, `operations/worker-keeps-a-lost-term` | It follows [the manual](../docs/reference/recovery.md#a-lost-majority): `status`, `recover`, `token keep` and `release`. |
| | `storage/copy-ahead-of-the-group` | The same. It also shows first that the token works and writes leave, or the recovery's own hold would pass for the one under test. |
| A rolling upgrade starts only from 0.3. | `alerts/newer-syntax-in-a-tool`, `alerts/newer-syntax-slips` | The older nodes run 0.3, and the new syntax is `hash.sha256`. |
| | `manual/data-of-76b0e516` | It upgrades node by node to 0.3 and then to 0.4, and checks after each node. A second run stops all nodes and goes straight to 0.4. |
| | `operator/refused-node-leads-shards` | It waits for format 6, not 2. A node of 0.4 never reports less than 5, so the case had put the old disk back before the upgrade began. The restarted node then refused to run beside it. |
| A new cluster has 12 shards. | `stalls/hand-over-stops-every-shard`, `operator/clean-restart-during-replacement` | It asks for 24. One looked up shard 12 and above, and the other waited for 17 groups. |
| A job starts early only if it is [`uncached`](bugs/VW1.md). | `calls/cancel-deletes-the-collection` | That one field |
| The manual has moved. | `oncall/quick-restart-pages-again` | It reads `docs/guides/alerts.md`. |

Four more were written for 24 shards, and held with 12. So copies that ask for 24 ran too.

| Case | With 12 | With 24 |
| --- | --- | --- |
| `replicas/history-goes-under-budget` | Held | Held |
| `stalls/equally-slow-disks` | Held, at 4.8 s | Held, at 4.5 s |
| `stalls/failover-on-slow-disks` | Held, at 3.1 s | Held, at 3.5 s |
| `stalls/failover-on-full-cores` | Held, at 3.5 s | **Did not hold.** We stopped it after 392 s. |

In that last run, submissions were still waiting over three minutes after the third kill. When we looked, the host was taking 47% of the case's cores, and beside the spinning processes each survivor had 0.3 of a core.
They waited up to 870 ms for one, and called themselves sick in turn. None of 1,389 checked workflows was wrong. So it says nothing about the limit of 5 s, but it shows that survivors with so little CPU do not catch up. It needs a quiet machine.

## Failed on full cores

The cores were 94 to 99% busy during each. Each then held with five cores to itself.

| Case | How it ended | What its logs show |
| --- | --- | --- |
| `record6/mixed-faults` | A tool with a limit of 4 had 7 calls open. | Its rig was at fault, as below. |
| `core/condition-stops-shard` | 28 of 96 workflows did not complete. | It sends all 96 to c0, and never retries. The others heard nothing from c0 just then, and it was sick for 6 s. That the 28 were refused is inferred. |
| `stress/small-heap-refuses-neighbour` | Some of the neighbour's submissions got 503. | The refusals name a silent or missing leader, and c2 had fallen silent. No node exited. |
| `stress/guesses-swamp-shrunk-server` | It said that the machine was too slow. | Its control, which makes no guesses, missed 2 deadlines. All 256 workflows with guesses completed. |
| `heavy/reply-headers-end-a-worker`, `heavy/small-chunks-freeze-workers` | 9 of 94 and 2 of 109 of the neighbour's submissions got 503. So did 14 of the first one's own 20. | **Not traced beyond the load.** The cases do not print the reason, and the coordinators logged none. No node exited, and every accepted page completed. |

### The rig of `mixed-faults`

The rig serves its tools from its main thread, and dates a call when it reads it. Calls on new connections wait in the kernel meanwhile, and their workers rightly give them up.

| Run | The rig's delay, p99 | Most connections waiting | Rules broken |
| --- | --- | --- | --- |
| The first. Its record was not saved. | 205 ms | Not measured | `max_concurrency` |
| On full cores again, for a record | 697 ms | Not measured | That, late writes after deadlines and cancels, needless doubts, and a read that was given up |
| With five cores to itself | 25 ms | 262 | None, in 1,052 workflows and 15 faults |
| No fault, spare cores, and only the rig's thread slowed for 20 s | 207 ms | 145 | `max_concurrency`, a late write after a cancel, and needless doubts |

In the second, three tries of each of four steps "arrived" within 30 ms. In the last, the excess came 36 ms after the sample with the longest queue.
So a slow rig alone gives these verdicts. That it caused the first run's is inferred.

## Again on `455ce3b4`

All 21 cases of `early`, `reports`, `firstmonth`, `growth` and `reshape` held. The four of `stalls` ran three at a time on 12 cores, beside a fault run, and only one held.

| Case | Result |
| --- | --- |
| `failover-on-slow-disks` | Held, at 3.6 s |
| `equally-slow-disks` | **Failed:** 12 shards had an election, and the slowest submission took 13.8 s. It is a known issue. |
| `failover-on-full-cores` | **Failed:** 3.9, 5.3 and 3.9 s, against 5 |
| `hand-over-stops-every-shard` | Broke, as before: it assumes 24 shards. Its copy was not run again. |
