# Coordinators

## Founding

No node founds a cluster by starting. There are two ways, and either leaves one founder, from which the replicas then spread.

| Command | When |
| --- | --- |
| `forkline init CONFIG` | On one coordinator, before it starts. |
| `forkline init --address URL --token-file FILE` | On any one, once all run. It needs the cluster's token. |

With `--address`, that coordinator asks every one in its `coordinators`:

| They say | It | Exit code |
| --- | --- | --- |
| One holds a cluster, or has heard of one since its start | Changes nothing. It is no consent to a lost majority. | 0 |
| One is silent | Tries again until `--retry-for` ends. | 5 |
| Their lists, `shards` or `replicas` differ, two share an id, or they are fewer than `replicas` | Says so. | 1 |
| All are empty | Founds it, on the one whose address sorts first. | 0 |

Runs that overlap or are cut short found at most one cluster, so repeat one whose end you did not see. But `init` cannot tell a first install from the loss of every disk, or of all that the list names
while the others are down. So run it by hand, and never from a start script or an upgrade. If the founder's disk is lost before the cluster is first ready, stop every coordinator, empty each `data`, and begin again.

## Placement

Replicas move by themselves, four at a time: first off removed coordinators, then over as many regions as there are, then over zones, then to even
out the load. Leaders are spread evenly over the coordinators that are to lead, but a coordinator whose cores are full gives shards to one that would still be less busy.
`balanced` in `GET /v1/cluster` is true once nothing more is due to move. A shard has one leader, so more coordinators than shards add little.

The metadata group has five replicas once there are five coordinators, unless `replicas` is 1, or five would put a majority in one zone or region where three do not.

When no coordinator has heard from one for `replace_after`, its replicas are rebuilt on the others, two at a time. A change of the metadata leader starts that time again.
A group waits if another of its members is only restarting or stopping, or if the only spare would put its majority in one zone or region. So with three zones, a coordinator is
replaced from its own zone, and a zone that is down is waited for. A whole region is not. The dead one stays listed until you remove it. If it returns, it drops its old replicas and is given its share anew.

A removal that would leave a group without a live majority is accepted, and that group waits: start another coordinator, or remove the dead ones too.

A node that has just started needs more CPU for the same work. So it asks for its busy shards one at a time: the next when it has used under
70% of its cores for a second, or after 5 s. If its shards hold 250 live workflows or more, it is not ready until it has led them all for 2 s with that much room,
or for at most 45 s after it has caught up. That paces a rolling restart, and costs a quiet cluster nothing.

## Sick coordinators

Each coordinator times its own disk and CPU, and compares itself with its peers. One that does much worse than a majority of them for a second is *sick*,
and gives its shards to healthy replicas before it refuses any work. If all are slow or busy, none is sick.
An heir with a much quicker disk comes first. A hand-over that can wait, such as one that evens out the load, does so while its heir or a majority takes over 0.5 s to sync.

| Cause | When | It gives away |
| --- | --- | --- |
| `slow_disk` | A small sync takes over 100 ms, and four times as long as theirs. | All its shards |
| `starved_cpu` | 10 ms of work waits over 100 ms for a core, or 60 ms if the node is behind or lightly loaded, and four times as long as theirs, though the process uses under 40% of its cores. | All |
| `full_disk` | Under 256 MiB is free. | All |
| `no_lease` | It has not reached the metadata leader for 6 s, and others have. Where most are overloaded, 9 s. | All |
| `no_workers` | No worker has reached it for 1.5 s, and some reach others. | All |
| `behind` | Its leaders, API or commits wait over 100 ms, and four times theirs, while it leads 100 live workflows or more and a peer has room. | One for each 10 s of that, but not its last, and none while its code is still being compiled |
| `full_heap` | Its long-lived heap is over 75%, and they have room. | One every 1.5 s |

For a node that is behind or was just sick, less is enough: a sync of 25 ms, or a machine that other programs fill. A node has room if it uses under 70% of
its cores, its machine is under 80% busy, and it guesses in full.

A node takes its shards back after 10 s of good readings. Each relapse within five minutes doubles that, up to 80 s, but nothing is waited for while a peer refuses work, or once a lease or a worker is back.
A sick node still votes, and is ready if it keeps up with its logs and no write has been open for 3 s.

`forkline status`, the node's log, the metric `forkline_sick` and the alert `ForklineCoordinatorSick` name the cause. So does the header `Forkline-Sick`, on every answer of that
node, `/healthz` included. The answers are right, but send your next requests elsewhere, as the command line and the Java client do.

## When something fails

While a majority of a shard's replicas is well, a dead or sick coordinator, or any one broken link, holds that shard up for at most 5 s.
A failover takes about 0.7 s and four syncs. It also needs CPU, so on a shared machine reserve some for coordinators, as the systemd unit and the Helm chart do.

| Event | What follows |
| --- | --- |
| A coordinator is killed, paused or cut off | Its shards elect new leaders after 0.5 s of silence, and those adopt the open calls. They start no read until each worker has said what it holds or is down, for 3 s at most. Others stop sending to it after 1.2 s, and even out its busy shards among them. |
| A client is waiting on that coordinator | One that has lost most of the others answers 503 after 1.2 s. A paused one says nothing, so ask its `/healthz` while you wait. The command line and the Java client do, and move to another address within 1.5 s. |
| A worker falls silent | It gets no calls after 1.5 s, and its reads start again elsewhere. |
| A coordinator is too starved to speak to the others, or only Raft reaches it | Once none has heard it for 1.2 s, they take its shards by election, though its replicas still answer. If they have not heard it since they started, that takes 4 s. |
| The link between two coordinators breaks | Within 1.2 s their messages go through a third, and both log it. Shards that have a replica on each commit without the one that does not hear the leader, so both may be not ready. |
| A coordinator is sent SIGTERM | It hands its shards over, takes no new request, and ends its event streams, which clients resume elsewhere. Open long polls get 20 s to end, and then 503. |
| The metadata group has no leader | An election goes unnoticed. After 4 s, submissions get 503 and no call starts, since a hold or a changed tool may have been answered elsewhere. Open calls, timers and approvals go on. A coordinator that starts meanwhile leads nothing until the group is back. |
| The metadata group's disks are slow | Changes of the catalog wait for them. Shards go on while a majority of that group answers its leader. |
| A node is silent while the catalog changes | The change is answered up to 4 s later, when that node can no longer take submissions or release writes. |
| A new cluster has not yet spread from its founder | It is not ready, submissions get 429, and writes wait. No shard runs or answers until every group has two replicas, or four of five. Definitions, tokens and holds get 503 until the metadata group has its replicas. |
| A node has the disk of another cluster | The two ignore each other, and log it. |
| A second coordinator starts with a taken id | With an empty `data`, it is ignored and never votes, and every log says why. A member changes its addresses only together with its disk. Never run a copy of a disk beside the original: the second to be heard is ignored only while the first still speaks. |
| A minority of wall clocks is wrong, or jumps | Nothing. |
| Most coordinators' wall clocks agree, and are over 2 s ahead, as after all have slept | The cluster's time jumps to them, and timers and key windows with it. History, ids and alerts grow no older by that. |
| Most then go back | The time keeps its lead, also through restarts and a restore, so no timer or window gets longer. Workflows' `started_at`, `ended_at`, `waiting` and approvals follow the wall clocks. Other times that are shown, such as the audit log's, are ahead. To end that, stop all coordinators once no timer or window has been open for 15 minutes, and delete `time-jumps` in each `data`. If a key's window was open in the last seconds before that stop, a person is asked about its next write, unless its shard has since had one leader for a whole window. |
| Only some coordinators start, and too few of their clocks agree to outvote a minority, as with two of three or three of five | They wait 10 s for more. Then a clock that is before the time which they last saved loses, or else the one that most workers' clocks are nearer to wins. On Linux, a worker that shares a machine with one of them has no say, even from a container, and one beside them all can speak only for the earliest clock. With no such witness, and over 0.4 s between them, no shard serves until the wrong clocks are set or enough nodes start. `/readyz` and the log say so. |
| A coordinator's time drifts from its peers' | One that is behind runs a little fast, or jumps forward if it is over 0.2 s behind. One that is ahead stands still until the others reach it. While it is over 0.1 s ahead, it leads no shard and is not ready. Delays of up to 50 ms each way then leave all leaders within 0.4 s. |
| A shard changes its leader | The two clocks may differ by up to 0.4 s. So no timer is cut short: an open `wait`, approval, deadline or `Retry-After` gets that much longer. |
| A shard's leader meets a bug | It gives up, and another takes over from the log. A workflow at fault is set aside, which costs each replica one election at most. If no workflow is at fault and each leader meets the bug, that shard answers 503 and tries again every few seconds, while the others go on. The log, `forkline status --shards` and the alert `ForklineLeaderFailed` say so. |
| A leader's thread runs out of memory, any thread dies because the system allows no more, or a start meets a bug | The process exits with status 70. |
| A coordinator's or a worker's own threads hang for 30 s | It prints its threads and exits with status 70. Time in which it was paused or waited for a disk does not count, and its peers and the wall clock play no part. |

## When a growth fails

| Fault | Result |
| --- | --- |
| A shard changes its leader while it copies | That shard copies again from the start. |
| Sealing takes over 2.5 s and three round trips, and 4 s at most, as when a coordinator dies just then | The old shards go on, and all copy again. The third time, the growth is `abandoned`. |
| The metadata group has no leader during the seal | The shards wait for it. |
| A coordinator is down during `founding` | The growth waits for it. If it is gone for good, remove it. A new shard that so loses its majority is placed anew. |
| A disk is down to 2 GiB, or to a third of a smaller one | The growth is `abandoned`. |
| Shared keys of an earlier release go to every new shard, and their copies would take over a twentieth of `disk_budget` | The same. Let those keys expire, or set the budget that the reason names. |
| A shard's leader lacks a part of a history that has not expired | The same, and the reason names the node and the workflow. The original stays as it is. |
| `forkline grow --cancel` | The same, unless it is done. |

An abandoned growth loses nothing. Its new shards are founded all the same, and move as others do. They stay empty until the next growth uses them.

## A workflow that is set aside

If one workflow makes its leader meet a bug, that coordinator sets it aside and goes on with the rest. `forkline get` then says so, and the coordinator's log has the
exception. The workflow keeps its state, its lock and any shared key. It takes no step and undoes nothing, but shows a doubt, fails at its deadline and sends its notices. As for any workflow, the deadline waits while a write's outcome is unknown. One that cannot even be loaded sends no notice, and reports that as lost at its deadline. Cancel it, or upgrade: a restarted coordinator tries it again.
Once it has ended, `members` has each write of its last step that took effect or may have. Past 128 KiB, later ones may lack `args` and `output`. A resume that could repeat one is refused.
After three workflows of one runbook have met a bug at one step, all are set aside there.
If the cause that it names is `HeapTooSmall`, an expression makes a value that is too large for that coordinator. Restart it with a heap of 1 GiB or more.

## Backup and restore

```sh
forkline backup monday.zip
```

A backup holds the definitions, the hashes of tokens, and all that was shown before it began, inputs and outputs included. It is not
encrypted. It has no configs, certificates or tools' secrets, but it has the keys by which workers know a coordinator. Its shards are copied within moments of each other, and agree on who holds each
shared key. For that, shared writes and resumes wait during the copy: usually under a second, and at most 35 s for each try.
If a namespace is deleted during the copy, the backup tries again. Each file is checked as it is copied. A damaged one fails the backup, and its replica
fetches a sound one, so run the command again. `restore` refuses a backup that has been damaged or cut short since.

History that expires stays on the disk until the backup has sent it. So read a backup at least as fast as history grows. One that is too slow fails when a disk is down to 512 MiB.

## Deciding after a restore

These writes are in doubt when their turn comes, with `restored: true`. They wait for you whatever their step's `on_doubt` says.

- Every write of a workflow that was open in the backup, and any that was in doubt there already.
- Every write of a workflow that resumes one from the backup, or whose alert began, by its `startsAt` or `forkline_active_at`, before the restored cluster first agreed on the time. If that time has since been set back, that moment counts.
- The notices of those workflows, and notices that the backup shows as unfinished. Such a workflow keeps its status, say `failed`, and is
  listed with those in doubt once it has ended. `ForklineNoticeLost` fires for it.

`forkline get ID -n NAMESPACE` and the console show the step and its arguments. Look in the tool for that workflow's writes. The old cluster may
have sent other arguments, since its reads were earlier. If the runbook has an `undo`, look for those too: the old cluster may have taken back steps that
still show as completed. The doubt's reason names them, and a workflow with no write left waits for an approval before it completes. If one was undone, refuse that or run `forkline cancel --undo`, and resolve each undo.

| What you found | Run | Then |
| --- | --- | --- |
| The old cluster dealt with it, or it no longer matters | `forkline cancel ID` | It ends, and sends nothing. A shared key that it holds stays in doubt until you resolve it. |
| The old cluster never got this far | `forkline resolve ID --not-applied --send-rest` | This write and all later ones are sent. Others of its group still ask. So does a resume, if one of them had failed by the backup or never had its word. |
| It made this write | `forkline resolve ID --applied --output JSON` | The step is committed with that output, and the next write asks again. |
| It did not make this write, and you are unsure of the later ones | `forkline resolve ID --not-applied` | This write is sent, and the next asks again. |

To decide for many, preview the list and then confirm it. `-A` spans namespaces, `--restored` leaves other doubts alone, and `--runbook`,
`--since` and `--until` narrow it. Repeat a command until its list is empty. `resolve` names and leaves out the workflows that the old cluster may have undone.
If you have found that it undid none of them, add `--not-undone`. The doubt of an undo is always resolved by itself.

```sh
forkline cancel --all -A --restored --runbook remediate             # then again with --yes
forkline resolve --all -A --restored --runbook triage --not-applied --send-rest    # then with --yes --preview CODE
```

A write that was with a worker, or in doubt, when the backup was taken needs `resolve`, even after a cancel, and then with `--step`. A write whose bytes are in the backup keeps its
`Idempotency-Key`, unless it had never left and its tool's request has been changed since. Any other gets a new one, so a tool that deduplicates will not stop the repeat, and will never answer about other arguments.

The backup knows nothing of ids and shared keys that were first used after it began. If a client submits such an id again, that is a new
workflow, and it writes without asking. A new workflow may likewise get such a key. A key that the backup shows as taken stays taken, and all
who share it show its doubt. If you resolve that as applied, the key's window runs from the restore. A workflow that had come to its key by then
shares such a write however long it is held, or is in doubt if a new write has taken the key meanwhile. It shares a write of the new cluster only if that window is still open when its hold ends.

To try a backup out, use `forkline up --dir trial --restore monday.zip --workers 0`. With no worker, it calls no tool.
