# The testers' cases, run as a whole

The testers of all rounds have left 265 scripts. Each starts real nodes, tries one bug, and holds, fails, or breaks before it can judge. They are kept outside this repository, and ran unchanged.

A case asks for about four cores, and time allowed only one. Nodes then waited up to 1.8 s for a core, so several cases ran out of their own time limits.

## First run, on 3c7b8d2c

242 of 265 held.

### The product was wrong

| Case | Reason | Afterwards |
| --- | --- | --- |
| `operator/restored-notice-outlives-history` | It broke on starved cores, and its rerun failed: [`resolve` refused a lone notice](bugs/lone-notice-needs-its-step.md). | Fixed in f24ab61c |
| `core/computed-step-stalls` | [A runbook of 1,500 steps held up its shard](bugs/long-runbook-holds-its-shard.md) for 5 s, in 3 runs of 4. | A quarter of the delay is gone in 99d1939a. The rest is open. |

### Cannot hold

| Case | Reason | With its premise mended |
| --- | --- | --- |
| `oncall/silence-over-a-safe-restart` | [ON6](bugs/ON6.md): its rule lacks `forkline_active_at`, so its deliveries are those of a relapse. | A copy with the manual's annotation and flag paged once. |
| `clients/silenced-alert-runs-again` | [KN43](bugs/KN43.md): the same, with no annotation at all. | |
| `restores/key-of-0.1-repeats-during-the-upgrade` | [KN7](bugs/KN7.md): the coordinators that still run 0.2 send the repeats. The case would accept a refused upgrade, which prevents none. | |
| `known/founder-captures-workers` | It broke on 76b0e516 too. It waits for workers at a coordinator that has restarted alone, and so cannot check a worker's token. | A copy whose workers have the cluster's token held. |

### Held when run again

`wire/proxy-repeats-a-delete` broke since Squid was missing. The others are leads, and none shows a lost or repeated write.

| Case | How it ended | What is known |
| --- | --- | --- |
| `replicas/wrong-clock-with-tls`, `replicas/stray-with-three-replicas`, `storage/backup-of-a-rotten-file`, `storage/flipped-manifest`, `storage/restore-twice`, `storage/restore-beside-an-old-disk` | A node or a shard was not ready in time. | All in five minutes, in which builds and tests shared the cores. Their logs show starts of 20 s and more, event loops blocked for up to 14 s, or a cluster that was still forming step by step. |
| `replicas/slow-clock-late-boot` | 503 in its fifth round; the time was right in four. | Its log shows that the late node took over a minute to serve. It held in the second run. |
| `leads/growth-counts-workflows-twice`, `reshape/growth-refuses-under-a-quota` | A growth had not ended after 90 s, and 60 s. | Their logs are gone. They held in 6 and 4 more runs. On a part of one core the second broke again: it waited in `copying` for all 16 shards to have short rounds at one moment, and ended by itself after 90 s. |
| `restores/resume-sends-a-groups-member-unasked` | Its approval got 409. | The case took 212 s, and its workflow has a deadline of 75 s. That it had passed is inferred. |
| `operations/bulk-decision-reaches-past-its-list` | `approve` exited with 1. | Its logs show that a starved node was handing shards over, the first try took effect, and the second got 409. The command said that an earlier try may have taken effect. |
| `stress/room-wait-puts-write-in-doubt` | 105 of 200 writes were in doubt, and had not reached the tool. | It held 4 times, and once with a coordinator stopped meanwhile. Stalling the case's own tool gives the same line, since the tool counts a request only when it has read all of it. That this happened is not proven. |
| `sites/slow-mcp-start-cuts-a-write` | One write of three was in doubt. | It was not cut: the server did all three whole. The case leaves 0.8 s to spare. Not traced further. |
| `heavy/reply-headers-end-a-worker` | 17 of the neighbour's 111 pages were in doubt. No worker died. | **Not traced**, as its logs are gone. It held 7 times. |
| `core/condition-stops-shard`, `stress/small-heap-refuses-neighbour` | 14 of 96 workflows did not complete; 2 of 618 submissions got 503. | Not traced beyond the load. |

## Second run, on e5275ad1

All 265 ran, and 243 held at the first try. Other work shared six of the 14 cores, and the load passed 700. Four commits of product code came later, and no case ran on them here: a434e14c, 05dd8335, e6770d16 and 822319a5.

`operator/restored-notice-outlives-history` held. The four that cannot hold ended as above. These are the other 18.

| Case | How it ended | Run again | What is known |
| --- | --- | --- | --- |
| `core/computed-step-stalls` | 5 submissions to others got 503. | Failed | [Open](bugs/long-runbook-holds-its-shard.md): the fix is not enough on starved cores. |
| `replicas/sick-leader-keeps-a-moving-shard` | Ten reads took 24 s, and 10 are allowed. | Failed, at 22 s | Both times, the shard's next leader was itself sick for want of a core, and took over within 2 s of being well. The first time, the replica that was about to leave was well, and was not chosen. It held in the first run. |
| `clients/small-untruths` | `--retry-for 1s` gave up after 16 s, and 15 are allowed. | Failed | The manual's waits come to 14 s, and the command took 2.2 s to start. It held in the first run. |
| `leads/settled-doubt-is-shared` | A resolve got 409. | Broke; then a copy that logs its retries held | The case repeats a request after a 503. That a first try had taken effect is inferred: in the second try, starved nodes were handing shards over. It held in the first run. |
| `core/condition-stops-shard` | 2 of 96 workflows did not complete. | No time | Not traced. It failed in the first run too, and then held. |
| `record/backup-forgets-a-firings-workflow` | Its cluster did not form in time. | Broke: the old cluster paged before it was lost | Not traced. It held in the first run. |
| `restores/restore-drops-history-before-all-have-joined` | The same | Not finished | Its log shows shards still moving at the limit. It held in the first run. |
| `disks/failed-sync` | The same | No time | It held in the first run. |
| `operations/backup-waits-on-a-paused-node`, `operations/held-write-takes-a-key`, `disks/slow-clock-after-a-power-cut`, `alerts/upgrade-stops-shard`, `growth/removal-never-ends-after-a-cancel`, `replicas/removal-takes-the-majority`, `known/bucket-after-a-restart`, `sites/moved-tool-writes-at-the-old-site`, `replicas/wrong-clock-with-tls` | A cluster, a node or a worker was not ready in time. | Held | Only the first one's logs were read. Its nodes waited up to 1.3 s for a core, called themselves sick in turn, and kept handing shards on. |
| `stress/small-heap-refuses-neighbour` | Some of the neighbour's submissions got 503 or 429. | Held | Not traced beyond the load. |

Every case except those four held at least once in the two runs and their reruns. A run with four cores for each case has not been made.

On idle cores at 92c5f46e, eight were run once more, and held. Among them are `manual/data-of-76b0e516` and the four that had failed twice.

## Third run, on bba3f4b1

Seven ran at once on 12 cores, beside CI for half of that time. The first 201, in the order of their names, had run when the cores were needed, and 196 held at the first try.
Four of the others are those that cannot hold. The fifth is `core/computed-step-stalls`, which is [open](bugs/long-runbook-holds-its-shard.md).
