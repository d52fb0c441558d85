# Disks and recovery

## A farewell

A replica that stops cleanly leaves its term and the place of its last entry in its leader's memory. Of five, a second replica keeps a copy too. At its next
start it asks for that farewell, and then needs no answer from a dead replica. Nothing on its own disk is trusted.

A farewell serves one start. Without it, the replica asks the others as after a crash. That happens in these cases:

- A replica that kept the farewell has restarted, or does not answer. So with one dead, restart the others one at a time.
- The shard has had an election or a change of members since. No change begins that needs a replica which is stopping, and it waits up to 3 s for one that is open.
- The replica had not recovered when it was stopped, or it stopped again before it had.

## A mark

Before each vote and acknowledgement, a replica raises a mark in its machine's memory, under `/dev/shm/forkline-UID/`. That outlasts the process, and no copy of a disk has it. After a crash, the mark
says what the replica owes, once enough peers to make a majority have confirmed it. A container needs a `/dev/shm` that outlasts it, as a Kubernetes pod's does. Peers do not confirm a mark in these cases:

- They have restarted too, or the replica had been ready for less than a second.
- The replica has since run without it: on another machine, or with an older release. A start that died before that peer had seen the mark counts as such.
- The members are being changed, or that peer has caught up over a change or by a snapshot within the last second.
- The machine's memory was put back from an image. Peers tell that by its monotonic clock, and by a number that the replica raises with them every 10 s.

## Catching up

A replica that was away is sent the entries that it missed, so the size of the history does not matter. Every other replica keeps those
entries, so a change of leader does not matter either. A replica gives them up when they are larger than the shard's store, when there are
160,000, when it restarts, or when its disk is down to its **reserve**. The reserve is 1 GiB, or a quarter of a disk under 4 GiB.

Past that, the replica that was away is sent a snapshot of the whole store, as an empty replica is. It counts its room first.

| The snapshot | What happens |
| --- | --- |
| Leaves the reserve free | It arrives beside the old store. A node takes three snapshots at a time. |
| Leaves half the reserve free | The same, but one at a time. |
| Fits only in place of the old store | The replica deletes its store and log first. The others have all that they held. |
| Does not fit | The replica keeps what it has, and waits for room. |

A slow replica never holds up a commit, and never fills its leader's disk: the leader gives up an old snapshot when half its own reserve is gone.

## Replacing a replica

Members change one at a time. A newcomer catches up before it counts, and a replica that answers leaves only after the newcomer has joined.
One that does not answer leaves first, so three replicas become two and then three, and five become four. Every commit still needs two
disks, or three of five. From then on the shard does not wait for the dead replica, even if another one crashes.

Each step waits until a majority of the members before it, and of those after it, has just answered, has recovered and is not stopping.
A member that missed a change still votes for the newcomer.

A replica that has left is deleted after about 6 s. It is stopped first, and kept unless the metadata group then confirms that it has left.
Once the metadata says that a replica has been replaced, its answers count for nothing, not even for `forkline recover`.

A group of two, as while a cluster spreads from its founder, needs both. If one dies, stop it for good, run `forkline recover`, and remove it.
The other goes on with everything, unless its own disk is old. After a restart, such a group also waits for the coordinators that it is moving to, since one may have a later log.

## A founder's old disk

A cluster that is founded with `init`, `restore` or `up --coordinators 1` starts with one replica of each group. A copy of
that disk names no other member, so such a replica asks before it runs, and sets its files aside if a later log exists.

| Replica | Whom it asks |
| --- | --- |
| Of the metadata group | Every address under `coordinators` in the founder's config. It waits for all of them, but for those that it has seen removed. |
| Of a shard | The coordinators that the metadata names for that shard. |

So a founder takes in its first peers only if its config names them. To grow a cluster of one by hand, add them there and
restart the founder; `up` does both. Later coordinators need no entry. With `replicas: 1` the metadata group stays on the founder, which so asks at every start.
If one of those coordinators is gone for good by then, take its address out of the founder's config.

## Without the metadata group

When a node has not heard from the metadata group's leader for 4 s, it takes no submissions and releases no writes. It cannot
tell a lost majority from being cut off itself, and in the second case a hold may have been answered without it. An election
is shorter than that, and goes unnoticed. Open calls, timers and approvals go on. New reads and writes leave when the group is back, and the wait uses up no `retry_for`.

With as many coordinators as replicas, this costs nothing more: the shards have lost their majority too. With more, it also
stops the writes of healthy shards. That takes two failures among the group's three coordinators, or three failures once it has
five.

## Damaged and full disks

| Fault | What the replica does |
| --- | --- |
| A log entry is torn or fails its checksum | Keeps the entries before it and fetches the rest. A write torn by a power cut was never acknowledged, so all replicas may have one. |
| A snapshot is damaged | Sets its snapshot and log aside, and fetches the leader's. Until then it votes for no log that ends before its own did, so a shard with no sound copy waits. |
| A read fails | Reads again. Bytes count as damaged only when they have been unreadable for 3 s, on a disk that took writes all the while. |
| The `founding`, `cluster` or `format` file is damaged | Goes on without it, since the metadata group has what it held. |
| Its vote cannot be written as it stands for election | Logs that, and stands again. |
| A crash while a snapshot is written or received | Starts from the snapshot before. |
| A write fails, or less than 16 MiB is free | Stops acknowledging, and deletes its working store, half-received snapshots, older snapshots and the log that its snapshot covers. It starts again by itself, as after a crash, once 32 MiB is free. Every start writes the end of the log anew, since a failed sync may have left it in memory only. |
| The file system is read-only at a start | The coordinator exits and says so. It counts as dead, so after a power cut its shards wait until it is mended, or for `recover`. |
| A follower's disk is slow | Tells the leader that it is busy, and is not taken for dead. It is not ready while a write has been open for 3 s. |
| The leader's disk hangs | Hands over when an entry has waited 3 s longer for it than for its followers. |
| A majority answers slowly, as on starved cores | Candidates and leaders wait for the answers that are on their way. One that takes over 2 s counts as none. A failover takes half a second and four answers. |
| A majority's disks are slow | Elections wait longer: twice as long after each that fails, up to 20 s. A replica draws a shorter wait once its own disk has recovered. A leader gives up its term when an entry has waited 15 s. |
| A replica is stopping, and its log or its store hangs for two minutes | The process exits with status 70. |

A snapshot's small files are checked against their checksums at each start. Its tables are checked before they first go into a snapshot or a backup, whenever the snapshot is sent or the store reads a block, and in the
background, at 32 MiB/s for the whole node, after each start and every six hours. A replica whose store meets damage in a read refills at once; if it is the only one, that read fails. One that finds damage in the background logs it, and refills once the others are a majority without it.

What was last set aside is in `replication/group-N/damaged/` under the node's data directory. You may delete it once the replica is ready. The node does so when its disk is down to the reserve,
but never before the replica has found a leader.

A data directory's `format` file names its format, and `format.sealed` guards it against a flipped bit. A coordinator refuses to start on a newer one, and changes nothing in it.

## Going on without a replica

```sh
forkline recover --accept-loss
```

Each waiting shard goes on from the most complete log among the replicas that answer, which must be a
majority, or one of two. If those replicas only crashed, nothing is lost. If one of them was short of data, steps that it
shared with the silent replica alone are lost.

| A replica that answers | The cluster |
| --- | --- |
| Is empty, and makes a majority with the other empty and the silent ones. Or its mark, or the files that it has set aside, show entries that no answer has. | Is treated as restored, as after a lost majority. Go on from step 3 there. |
| Has restarted with no mark, as after a power cut, or with one that a peer which ran on does not confirm | Is treated as restored too, since its disk may be an old copy. If you know that no disk is, add `--disks-intact`, and the cluster goes on as it is. |
| Has a mark that its disk covers, and the others that answer have restarted too | Goes on as it is. Reboot a machine whose memory was put back with its disk, so that it has no mark. |

It exits with 1 if a group cannot go on, and says what each replica waits for. A founder that has restarted before a shard's second replica joined waits for that node until you remove it.

Make sure first that the silent node is stopped. If it returns later, it gives up whatever the shard went
on without, and catches up.

An empty node takes no replica on the word of one restarted peer, whose disk may be left over from before a restore. It waits for a second peer, for every address in its config, or for `recover`.
Its log says so.

## A lost majority

When two replicas of three, or three of five, are empty at once, the survivors cannot know what the group did without them. It may have sent writes,
held a tool or revoked a token. So the group waits, be it a shard or the metadata group. If a lost disk can be put back, do that, and nothing is lost. Otherwise:

1. Start empty nodes with the lost ones' ids and addresses. Wait until `forkline status` says that most replicas are empty.
2. Run `forkline recover --accept-loss`, with the cluster's own token. Each such group goes on from the most complete log that is left.
3. Go on from step 4 of Restoring. `forkline status` says what is left to do.

Before any such group serves, the whole cluster is treated as restored from a backup, its healthy shards too. Every write is held, issued tokens wait for `token keep`, and
each write that may have been made is in doubt. The cluster keeps its id and its own token, and workers can run on.
As after a restore, ids and shared keys that only the lost replicas knew are free again. If a key's holder is lost and the key is not, the next write under it asks a person, for one window.

No workflow wins a `lock` until you release the cluster, and one that had won it keeps it. If a lock has had several winners, only the last goes on. The others are cancelled, and their `error` names it.
Until a winner's lock is known to be its own again, a `resolve` that would let it write gets 409.

An attempt that a surviving log shows keeps its sender, whose success settles the doubt. No worker can be asked about one that only the lost replicas knew of.
So no such doubt has `sender_stopped` until the longest life of an attempt has passed since the recovery: the tool's `timeout` and 124 s. Until then `--not-applied` needs `--force`, and `--new-key` is refused.
That time does not bound a frozen worker, a command that cannot be killed, or a longer `timeout` that was itself lost.

During an upgrade from 0.3, `recover` refuses until every coordinator that runs is upgraded. Upgrade the workers too: a shard waits for that, and the metadata group shuts older ones out.

## How it works

1. A replica that starts is **suspect**. It asks the other members for their term and last log entry, twice,
   and uses the answers of those that did not restart in between. The most complete log says who the members are.
2. With enough answers, or with its farewell or its mark, it is **bound**: it behaves as if it had voted in the highest term, and held the most
   complete log, that it heard of. So it follows no earlier leader, and votes for no candidate with less.
3. Once that term and that entry are on its own disk it is **whole**, and an ordinary Raft replica.

An empty replica takes no bound while a majority is empty. Consent to that, or to any other loss that a replica cannot rule out, gives a bound whose term begins a new **era**, of a billion terms. A leader serves only once the metadata
has been treated as restored for its era, so no crash can skip that.

The rules are `Trust`, `RecoveryPoll`, `Farewell` and `KnownMarks` in `replication/`. `rigs/model/recovery.pml` checks them exhaustively for two terms and one entry: with
two or three replicas and any number of restarts, and with four or five, two candidates and two restarts. With three, it also lets any number set their files aside or lose everything, and a follower delete its log to make room.
`rigs/model/members.pml` checks one member's joining or leaving three, with the votes and the elections around it, for three terms and three entries. It loses no disk.
`rigs/model/rebuild.pml` checks the replacement of two of five, which may return at any time, beside one reboot with an old disk.
`rigs/model/mark.pml` checks when a mark can be believed.
`RecoveryTest`, `EmptyMajorityTest`, `FarewellTest`, `MarkTest`, `DamagedDiskTest`, `MembershipTest` and `ReplacementTest` script cases
against real groups, and `RandomFaultsTest` draws them from a seed, with moves, restarts, cuts and old disks mixed. `FullDiskTest` needs a small file
system, named by `-DsmallDisk`.
