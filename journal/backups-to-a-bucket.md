# Backups to a bucket

## The problem

The only backup was one zip file that a person asked for. It was whole each time, and passed through one coordinator.
A backup every five minutes must cost about what is new, and must stay right when nodes die or pause in the middle of one.
A bucket has no fencing: a PUT or a DELETE of a paused node can arrive at any later time.

## The design

The metadata group's leader takes the same cut as for a file. Each shard's leader then uploads its own checkpoint, in chunks, and a recipe that lists them.
The index, which names the recipes, goes last, once its writer has [seen that every chunk is there](bugs/MB2.md). Then one entry in the metadata makes it the `last`, if the one that it was built on still is. Only then is anything deleted.

**A chunk's name has the number of the backup that brought it, beside its hash. A backup uses only chunks of its own number, or those that the `last` names.**
So a chunk that one backup has stopped naming is never named again, and a decision to delete it is right for ever, however late it arrives.
The cleaner needs one rule: delete each chunk that is no younger than the oldest kept backup, unless a kept backup whose base is not kept names it. That is usually just the oldest, so it reads one backup's recipes however many are kept. [Only whole backups count](bugs/MB3.md) among those.

| Event | What happens |
| --- | --- |
| Two uploaders, after a change of leader | Both make backup N+1 from N, and share chunks by hash. The metadata takes one. The other's index is whole until the next cleaning, which deletes it before any chunk. A restore checks that every chunk is there. |
| A cleaner beside an uploader | The cleaner of N deletes nothing that N names, nor any chunk of a later number. An uploader that builds on less than N cannot become the `last`. |
| A shard's leader changes | Its checkpoint stays good. If the node dies, the next try finds the chunks of its number, and sends the rest. |
| A restore | The schedule is in the metadata and not in the catalog, so a restored cluster has none. It has a new id, and the prefix's `owner` names the old one. Objects lie under the cluster's id too, so even a server that ignores `If-None-Match` cannot mix two clusters. |
| Metadata that has lost entries, or a prefix that is used again | The bucket lacks the `last`, or has later backups. The next takes a higher number than all, reuses nothing, and counts those among the kept. |
| A growth | The cut tries again if the count changes. A new shard has no earlier recipe, and is uploaded whole. |
| An upgrade | The schedule is refused until format 6. Indexes and recipes are stored records like any other. |
| A deleted namespace, and expiry | A backup names only whole chunks, so it keeps no byte that its files lack. Data goes once the stores have erased it and `keep` more backups are made. |
| A slow or absent bucket | It is asked before any checkpoint is taken, and never during the pause of shared keys. Nothing is spooled. Checkpoints give way when a disk is short, as for a file. |

## What counts as new

| Option | Why not, or why |
| --- | --- |
| One object for each file, by its hash | RocksDB's manifest grows, and `Thinning` joins small history files and cuts the oldest. Each replica ends its files elsewhere, so a change of leader would send the shard again. |
| Chunks cut by content | Small ones cost a request each. With large ones, every shard sends its last chunk again in each backup. Packs of small ones would keep deleted data. |
| Look for the last backup's chunks in the new bytes, as rsync does | Chosen. A shard's history files are joined in the order of their addresses, which gives the same bytes on every replica. Files that have not changed are not read. |

A quiet shard would gain a tiny chunk with each backup, so 64 small ones at a series' end are sent again as one.

## What failed

The first version had each index list the backups that it kept. `RivalsTest`, which interleaves uploaders and cleaners with late DELETEs, lost a kept backup in six seeds of eight.
A cluster that returned to a prefix took that list from the newest index, which could be a stale rival's. Now a backup's name has its base's tag, and the cleaner follows those from the one that it has just had accepted.

Reading the store showed that a backup's checkpoint counted as a Raft snapshot, and so wiped the record of what the real one still kept on the disk. With a backup every few minutes, the room for copies had no bound.

An interrupt would end a hung upload sooner, but one that lands in a file's check could be reported as damage. So each attempt asks whether its try is still wanted.

## Measured

[The benchmarks](../docs/benchmarks.md#backups-to-a-bucket) have the method. About 10 MB of new data cost 1.02 to 1.05 times that, and backups every 10 s cost 1.26 times in all. We take RocksDB's compactions and each shard's small files for the rest, and did not split it.
An idle backup of 24 shards was 0.2 to 0.4 MB. On overloaded cores, at eight times the rate, backups of 10 to 26 MB cost 1.02 to 1.05 times their growth.

The goal that p99 grows by under 2% is not shown: the runs without backups differ by 16% among themselves. The median was 11.1, 11.3 and 12.2 s without, and 11.5, 12.3 and 11.1 s with.

One trial by hand had a proxy that answered 15% of requests with 503. No backup failed, through a growth from 4 shards to 8, and the last was restored with 8.
In a second, with `history: 30s` and `keep: 2`, a deleted namespace's output was gone from the bucket 25 s after the deletion. With the default history it stays as long as on the disks. Neither trial is a test.

**Not done.** RocksDB's tables differ between replicas, so a new leader sends its shard's ids and keys again. Nothing has run against AWS itself, or with a role's credentials.
