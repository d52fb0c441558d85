# Catching up within the disk

**Problem.** A zone was cut off for 60 s at peak. Its two coordinators then filled their disks of 8 GiB, with a budget of 4, and had not recovered
four minutes later. Reading the code gave four causes.

1. Only a leader kept the log for an absent replica, and only a sixteenth of its free disk. That was about what a shard logs in a minute.
2. Every shard's snapshot arrived at once, beside the store that it was to replace. That needs twice the budget.
3. A replica that had stopped for lack of room deleted its half-received snapshot only when it started again, for which it needed room.
4. A leader kept an old snapshot, and all the log since, for as long as a follower took.

## Keeping the log

| Option | Verdict |
| --- | --- |
| Every replica always keeps a long log | Needs no message. It costs the room and the heap all day, for nothing. |
| The new leader fetches the old entries from another follower | A second way to move entries, for a rare case. |
| **The leader says in each request how far every replica's log goes** | Chosen. It rides in a field that Ratis only echoes, so older nodes ignore it. |

All three were only reasoned about before one was built. Since a follower now knows that nobody lacks them, it drops the entries behind its latest snapshot at once.
It used to keep one more snapshot's worth, in case it came to lead. The kept logs may take all but a reserve, and the first replica to find the reserve touched gives up
its own. That costs one shard a snapshot, and saves the others' logs.

A replica that restarts still drops what it kept. Ratis and our repair each read the whole log at a start, and a restart while a peer is away is just when a slow start costs most.

## Room for a snapshot

The leader offers a snapshot with its size, and the node grants room from one account for all its replicas. If the snapshot fits only in place of the old store, the
replica deletes that first. This is safe because the snapshot's last entry was committed without this replica, so a majority holds all that it had.
Our first reasoning stopped there, and was wrong: a replica with an empty log would vote for a former member with a shorter log than it had held.
So it goes back to being bound, and owes its old last entry.

## Measured

Three coordinators with three shards, each on a tmpfs of 2 GiB with a `disk_budget` of 1 GiB, which is the proportion that failed. The stores were full. One coordinator was
paused while a fixed amount was written, as workflows with 300 KB of input, and every tenth was read back. The machine was busy with other work, so we give no times.
An earlier attempt with `bench incident` and large replies overloaded its cores in both builds, and is void.

| Missed, one run each | Build | Snapshots begun | Least free at the returning node | At the others |
| --- | --- | --- | --- | --- |
| 480 MB | First release | 8 | 34 MiB | 603 MiB |
| | New, `b5f8bb0` | 0 | 668 MiB | 500 MiB |
| 1,440 MB, more than the store | First release | 25 | 11 MiB, and a replica stopped twice | 539 MiB |
| | New | 3 | 577 MiB | 514 MiB |

No answer was wrong. The new build's nodes held at most 1.25 GiB once all had caught up, which sizing.md's sum covers. Its figure for an absence is the 3 MB
a second that a shard [logs at peak](storage.md#catching-up-from-the-log), times twelve replicas.

On loopback, the old build got out of its full disk by luck, when one transfer of three ended. We did not reproduce the four minutes, and did not run on separate machines.
`FullDiskTest` forces the cases that these runs do not reach: a snapshot that fits only in place of the store, and one that does not fit.
