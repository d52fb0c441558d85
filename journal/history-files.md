# History files

## The problem

Each replica made a RocksDB row of each step, compressed it, compacted it and deleted it. In a profile of `0da25ac4` on `incident` at 400 a second, a step cost, over three replicas,
112 µs to apply, 74 to flush and compact, and 44 to read back. The aim was 25.

## The design

A replica appends each record to a file. RocksDB gets four small rows when a workflow ends.

| Question | Options | Choice |
| --- | --- | --- |
| Who compresses | Nobody, which doubles the disk. Each replica, for 19 µs in that profile. The leader. | The leader, once. The log and the links then carry the short form too. Replicas compress only inputs, endings and large values. |
| What says that a record may go | Each file is searched for what is still needed. Each dropped workflow names its records. | The second. A record stays unless it was released by its address, so a forgotten kind of need costs space, and no data. |
| How a survivor moves | It is appended again, and its workflow's row is changed. It keeps its address, and its file gets gaps. | The second. `Thinning` then needs no lock that a commit needs, and old records do not mix with new ones. |
| When a file is synced | By a thread of its own. With the snapshot that first links it. | With the snapshot, which already syncs and verifies its new files before any log goes. |
| Expiry within 10 minutes | A file for every few minutes, which makes 2,000 a shard in a week. The oldest file is copied in each round. | Copying. A round for the budget copies only until a twentieth of the share is dead. Small files are joined. |
| Workflows from before format 4 | They move. They stay in rows, with their later steps. | They stay, so the switch has no moment at which a kill could matter. |
| Open writes | A row for each change. The heap, until a snapshot. | The heap, up to 512 KiB a shard. Most are forgotten within a second. |

The other options were only reasoned about. Shared keys keep their receipts in RocksDB, so no file holds anything for them.

Snapshots are still taken for each 64 MiB of log, which now holds more steps. They cost 3.4 µs a step in that profile, and four times the log would take 10 GB on a node.

## Going to the leader

Two thirds of the answers crossed a second coordinator. The contract allows no redirect, and a node does not know by which address a client reaches it.
So a client asks each of its own addresses which shards that node leads. The Java client does so only from four requests a second for each node on, so a command pays nothing.

## What it gained

One profile each, of `incident` at 400 a second on 10 cores, in µs a step over three replicas. They were not run alternately, and the host stole 0.6 cores in the second.

| | Rows, `0da25ac4` | Files |
| --- | --- | --- |
| Applying | 112 | 57: RocksDB's write 13, the file's write 11, looking for an earlier id 5 |
| Flushing and compacting | 74 | None fell into the window. The index will still need some. |
| Compressing at the leader | | 10 |
| Reading | 44 | 22 |
| **In all** | **about 230** | **92** |

So the aim of 25 is missed. The positional codec came in between, and about 17 of the gain is its own. The stores grew by 6.0 and 6.1 KB a step, against 5.8 and 7.3, where rows count only once flushed.
With the load sent to the leaders, the coordinators' links wrote 0.55 KB a step, against 4.1. A full budget was not measured.

The first version [lost large results](bugs/large-result.md).

## What is left

- An answer still decodes each step, and writes its values into the JSON as they are. Stored steps are not JSON.
- With one replica, a damaged file could not be thinned. See [KN37](bugs/KN37.md).
- The number of files that are copied in a round grows with how many live workflows are older than the history.
