# Storing a shard

Every replica applies every step: 19,000 a second at peak, with outputs of 0.2 to 16 KB. The whole cluster may spend 0.37 ms of
CPU on a step, so each microsecond here counts three times. A week of peak history would be tens of terabytes, so at peak the disk
budget is always full, and expiry runs as fast as apply.

## Method

`StoreBenchmark` (in the store's tests) fills one node's 24 stores from one thread. Each has 1,700 workflows open, of 11 steps, in
batches of 20, with a snapshot every 64 MiB. Outputs are made-up log lines, with sizes spread evenly on a log scale. CPU is the whole
process's, with flushes, compactions and the making of the facts. The 32-core machine was busy with other builds, and files were in the page
cache. Each figure is one run unless it says otherwise.

## One log, not two

RocksDB runs without its write-ahead log, since the Raft log holds the same facts. A snapshot is a checkpoint of hard links, and a
start throws the working database away and links it again. So a crash, a full disk and a snapshot from the leader all recover by the one path.
On a 64 MB tmpfs, apply and snapshot failed with "No space left on device", and restore worked again once there was room. A database with its own
log was only reasoned about: it writes each output a third time, and needs a rule for which of two logs is ahead.

## Large outputs

200,000 workflows, with 7,708 MB of outputs of 0.2 to 16 KB. The variants are `d9902a2` with one setting in `Engine` changed.

| Setting | CPU a step | Written | Kept | Read one workflow |
| --- | --- | --- | --- | --- |
| **Blob files from 1 KB, LZ4** | 32.9 µs | 5,057 MB | 3,585 MB | 0.23 ms |
| No blob files, LZ4 | 44.2 µs | 11,101 MB | 3,260 MB | 0.15 ms |
| Blob files, Zstandard | 37.8 µs | 3,132 MB | 2,199 MB | 0.28 ms |
| Blob files, no compression | 27.5 µs | 11,622 MB | 8,353 MB | 0.32 ms |

History is keyed by start time, and we guessed that this alone would keep compaction off old data. It still wrote 3.4 times what it kept,
against 1.4 with blob files. Zstandard was closer than we expected: 39% less disk for 5 µs. We took LZ4 because CPU is the stated goal. Each
file names its own compression, so that can change without a new format.

## Small outputs

With outputs of 200 to 400 bytes, a profile had more samples in RocksDB's write call than in all
Java code. Every second insert was a live workflow's progress, overwritten by its next step. Nothing after a snapshot survives a restart, so progress now
stays on the heap and is stored with each snapshot (`a352c4a`). That took a step from 14.8, 14.0 and 13.9 µs to 8.2, 8.9 and 9.0 µs, run alternately.
The price is a small record on every replica's heap for each live workflow. It also lists live workflows with no index on disk.

## Listing

A workflow gets two index rows when it ends, one under its runbook and one under none, each by status and newest first. A page is at most three
range scans in each shard. With one row it would be three for each runbook. With 1,020,000 ended workflows of small outputs:

| Operation | Time |
| --- | --- |
| First page of 100, merged from 24 shards | 7.8 ms |
| A page from the middle | 4.7 ms |
| A rare status of one runbook | 0.5 ms |
| An id that does not exist | 0.002 ms |
| Opening 24 shards from their snapshots | 0.7 s |

The process stayed at about 600 MB resident, with a 256 MB heap, at both 200,000 and a million workflows.

## Expiry

Endings are numbered in a queue. One mark walks it dropping histories, and a second, behind it, drops ids. The small record that keeps an id is written
when the workflow ends, so losing the history rewrites nothing. Expiring the million cost 3.3 µs a step, and left 37 of 2,049 MB.

Replicas expire on their own, so a leader can reuse an id that a follower still holds. Starting a workflow therefore takes its predecessor out of the queue.

Two attempts failed, both found by a test that leaves one live workflow in each blob file:

1. **RocksDB's own blob collection**, which was never committed. With a fixed age cutoff of 5%, one live value kept each whole file: 11.9 MB stayed against a
   budget of 4 MB. A large fixed cutoff would rewrite outputs all day. Now the cutoff is 0, and expiry raises it for its own compaction to the share that it dropped.
2. **That share, rounded down** (`3aba92e`). With few files it came to none, so the round freed nothing, and the next dropped more: 458 workflows fell to 121 while the disk stayed at
   4.4 MB. It is now rounded up (`d9902a2`).

## Catching up from the log

At peak, a killed coordinator was [ready in 19 s once, and 38 s later on](scale.md#11-faults-in-that-hour). A shard logs about 3 MB a second there, and a leader kept 48 to 128 MiB, whatever its
followers held. So 20 s away was just enough to lose some shards' place in the log, and those were sent their whole store. We take that, and not the number of ids, for the cause. That hour's logs were not checked.

A leader now keeps what a follower lacks, until the log is as large as the store (`1645949`). Replicas' files differ, so sending only the missing files is no option.

3 coordinators of 2 cores had 3 shards, and `bench incident --modes parallel --rate 100` with replies four times the usual size. One was killed, and started 25 s later. Old and new ran alternately.

| Store on each node | Old, `23de4c1`: ready, s | Snapshots sent | New: caught up, s | Ready, with [its shard back](failover.md#a-rolling-restart-at-half-load), s | Snapshots sent |
| --- | --- | --- | --- | --- | --- |
| 0.65 GB, one run | 5.5 | 3 | 8.7 | 13.1 | 0 |
| 4.5 GB | 16.5, 9.9, 12.4 | 3 each | not taken, 8.6, 9.5 | 13.5, 13.2, 14.4 | 0 |

The time is now flat, but **with the small store it is longer**. On loopback without TLS a snapshot moved at about 600 MB a second, which is quicker than applying the same bytes.
A real network is slower, and the default budget is 20 GiB, so we kept the rule. It was not run on separate machines. These runs were stopped once the node was ready, with no audit.

Followers have since come to keep the log too: see [catching up within the disk](catching-up.md).

The first version purged through the follower's last entry. A request names the entry before its first, so the follower still got a snapshot if a segment ended there. Its test found that.

## Known limits

- A dropped file stays on disk until the next snapshot, which also links it. A restart before then brings expired data back until the next round.
- The budget is split evenly between shards, and does not count the Raft log.
- Files are checked by size at a start, and by checksum when read. Damage in history that nobody reads is not found.

## A day of ids

An id stays taken for a day after its history has gone. At peak that is 147 million ids, and with three coordinators each holds them all. `IdBenchmark` ends
1.5 million workflows in one shard, with random UUIDs and no two requests alike, and expires their history as it goes. Each row is one run.

| The index's last level | Bytes an id | A day at peak | CPU of the run |
| --- | --- | --- | --- |
| LZ4, blocks of 4 KB | 175 | 25.7 GB | 134 s |
| Zstandard, 4 KB | 123 | 18.1 GB | 150 s |
| **Zstandard, 16 KB** | 108 | 15.9 GB | 137 s |

The default budget is 21.5 GB. Most of what is kept is hex, which LZ4 cannot shorten, since it only finds repeats. We had planned a new record with a binary digest
and a queue in chunks, which might reach 60 bytes. It would need a new format and a migration, and two settings were enough. Keeping only a hash of each id
would be smaller still, but a collision would refuse a workflow that was never submitted.
