# Surviving the loss of a region

**Problem.** Forkline is needed most when a region is down, and then had only a backup file. A cluster stretched over three regions survived a trial, but only with
`zone` set to the region. With zones as the manual shows them, 13 of 24 shards had their majority in one region, and nothing said so. A shard led in the far third region waited 1.1 s longer.

**The shape.** One cluster, with five replicas as 2+2+1 over two big regions and a witness. A standby cluster would repeat pages. A witness without data could not be safe: it
and one big region commit alone, so it may hold the only copy that is left.

## How regions meet the other features

Written before the code.

| Feature | Rule | Why |
| --- | --- | --- |
| A restore | Regions, witnesses and `replicas` come from the new configs. `lead_in` starts empty. | Placement belongs to machines, and a restore is often into other regions. A backup needs no new field. |
| A lost majority | Nothing is rebuilt, and `lead_in` stays. | Such a group cannot commit a change of members, and a guess at its log needs a person's consent. |
| A growth | New shards are placed by the same cost, with the replicas that are wanted by then. During an outage they go on what runs, and move later. | A growth that waited for a region could not relieve the one that carries everything. |
| An upgrade | A node tells its region only to peers that read format 6, and the metadata takes it only at that format. Until then all are in `default`, nobody is a witness, and the placement cannot be set. | The lineage is a digest of the topology's text, which a node of 0.3 must compute alike. So regions can be set in the restart that upgrades a node, and all count at once. |
| Three replicas to five | The founding number stays in the topology, and the wanted one is beside it. | The founding number is also the floor under which a cluster takes no work. Raising that would refuse every submission until the last move had ended. |
| A hold | Nothing changes. A region that is cut off loses its leases in 4 s, and a hold is answered only after that. Holds stop no move. | Moving a replica sends no write. |
| A deleted namespace | A returning replica either catches up and erases it, or was replaced and is deleted whole. The witness erases like any replica. | Until its region returns, a lost disk still holds the data, as any dead node's does. |

## Judging a group as a whole

Placement used to count a newcomer's neighbours in its zone. Regions, witnesses and `lead_in` each add a preference, and a preference between two members can be undone by a third.

| Option | Verdict |
| --- | --- |
| Count neighbours in the region, and then in the zone | Reasoned. With several witness machines, balancing gives some shards two of them and a lone replica in a big region, which then has no successor near it. With more regions than replicas, a shard may have no member in `lead_in`. |
| Give witnesses as few replicas as possible | Reasoned. In one region, a witness would get none. |
| **One ordered cost of the whole group (`Crowding`)** | Chosen. Growing, shrinking and swapping all take the least, so they cannot disagree, and the moves end. |

A dead machine is not replaced across regions: the group loses no availability by waiting, and a majority in one region could lose its latest steps with that region. A whole region is, since each of the three replicas left is otherwise needed.

Two rules counted machines where they meant votes. A coordinator thought itself cut off if it heard under half of all coordinators, and then stopped directing its workers. With 4+4+1, that is the state after a region's loss and one reboot.
A majority of the metadata group now counts too. This was found by reading, and no test shows it.

## Leaders and workers

A coordinator has a rank: preferred, fallback or witness. It orders the topology's leaders, the heirs of a hand-over, the successor at a stop, and the turns of an early election. Heirs that are silent too take their turns last, which spares
up to two turns of 0.3 s after a region's loss. The witness still gets a turn, since it may have the only complete log. The gains of these parts were not measured one by one.

Workers were ordered by round trip, with 20 ms as the line, which is just where two near regions lie. The configs' regions now come first, and round trips decide among the rest.
A pool's worker has one link and knows only addresses. After an outage all of a pool's are in one region, and stayed there. Now the gateway of its first worker closes that link while it is idle, and the worker dials its next address (`PoolSpread`).
That needs no new message, and works through a load balancer. A pool that knows one region is tried ever more seldom, down to once an hour at each gateway. A first worker that is never idle is not moved.
We did not tell workers the other region's addresses: the cluster could then make a worker dial hosts in its owner's network, and a worker that restarts during the outage would have forgotten them.

## The rebuild, and its model

The steps were there: a silent member leaves first, and five never become three. What was new is two replicas left behind that agree with each other on the old members. `rigs/model/rebuild.pml` has them vote, stand and answer polls at any time.

| Search | States | Result |
| --- | --- | --- |
| All four changes, one more election, one reboot with the disk from before the loss | 1.75 million | Safe, and with one spare a reboot needs no lost replica |
| The first two changes, two more elections, no reboot | 0.29 million | Safe |
| All four changes and two more elections | Over 5 million | Not finished |
| Dropping both at once; a poll of a majority; a poll by the own disk's members; no spare | | Each fails, as it should |

So recovery needed no change. Reboots as states of their own did not finish either, and a reboot is now one step with its poll. Two reboots with old disks were not searched: beside a replaced replica that is [beyond the limits](../docs/reference/recovery.md#beyond-the-limits).

Shrinking to three members in the regions that are left would need no spare machine. It was not built, since a commit would then need fewer disks.

**[Still open](bugs/even-members.md).** A move within a region has six members between two commits, three of them in that region. Dropping the old one first leaves four for much longer. Only a true joint change would close that, and Ratis's is [not safe](replacing-a-replica.md) for two members at once.

## Checks for the shipped writes

| Write | Check |
| --- | --- |
| `pagerduty` | New. The key goes in `custom_details`, which the REST API's schema gives back with an incident's first trigger. "An incident with this `dedup_key` is open" would settle more, but it may be another service's, and the page would be lost. A page that never arrived is now announced 15 s later. |
| `issue-certificate` | New. Its script already left a receipt. |
| `delete-pod`, `end-session`, `slack-webhook` | None. The first two leave no key, and the third cannot read. |

## Measured

[The guide](../docs/benchmarks.md#regions) has the method, and the three runs whose cores were 40 to 52% busy. They are one run each, of 361 measured workflows with one seed, and not three alternating ones. A cold predictor's luck is
as large as the difference between one region and three. Nothing was run at the peak, or on separate machines.

| Goal | Found |
| --- | --- |
| p50 within 1.05 times one region's, and p99 within 1.1 | 0.98 and 1.03 |
| A lost region: serves within 5 s | 1.7 s. The check found four writes, none was left in doubt, and all 545 workflows were right. |
| The usual wait after 30 s | **Missed.** p50 was 1.07 times the usual for arrivals 15 to 30 s after the loss, and 1.12 for the next 15 s. We take the witness's 80 ms in each commit for the cause, and did not profile it. |
| Cut off for 30 s, and back | 2.1 s, and 0.3 s at the return. No doubt, and all 545 right. |
| A reboot after the rebuild | 0.8 s. The rebuild of seven small groups ended 18 s after `replace_after`, and the return took 31 s, with 1.2 s at most. All 721 right. |

The last two ran on cores that were over 90% busy with other work, so their waits are void and their stalls are upper bounds. So was a first run with one region, and a loss at 15 a second, which stalled for 2.7 s.

Two fault runs passed, on full cores, where slow spells excuse some stalls. Seed 1 had a loss, two cuts and a rebuild of the witness's replicas. Seed 2 took a cluster of 0.3 to regions under load, and then to five replicas in 5.9 s, by when only the stopwatch still ran.

The delays found [one bug](bugs/check-ins-without-end.md) that loopback had hidden. Following the guide found two gaps: nothing said when a reboot was safe again, and witnesses counted as a reason for more shards.
