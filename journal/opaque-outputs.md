# Opaque outputs

## The problem

[A profile](where-the-time-goes.md#what-to-do-next-in-order) put 263 µs of a step's 750 in parts that grow with the bytes of outputs, and a design on paper was to save 75:
the worker compresses a reply once and sends it with the fields that the runbook reads, and coordinators keep the block off the heap, log it as it is and splice it into answers.

**It saves 22 µs.** Most of those 263 are paid for each round, request or object, and not for each byte.

## Where an output's bytes went

A step of `incident` has an output of 3.7 KB, and makes 1.26 calls. These are from async-profiler at 150 workflows a second on three shards, so that a round holds about as many steps as at the peak.
The machine was busy: the whole step took 992 µs, against about 660 on a quiet one. So they are shares, and no figures to compare with.

| Pass | Times | µs | Now |
| --- | --- | --- | --- |
| The worker checks the JSON | 1 | 3 | The same |
| It holds the text until the commit, and sends it | 1 | Not kept apart | Half the bytes: its links write 2.7 KB a step, against 4.9. |
| The leader copies it out of its frame, and holds it until its turn | 1 | 4 | Half the bytes |
| It picks out the used fields | 1 | 6 | It must expand the text first, for about 4 more. |
| It encodes the step, and compresses that | 1 | 13 | The worker compresses, for about 12. |
| The log is written and synced | 3 | 24 | The same |
| The entry is sent and read | 2 | 8 | The same |
| It is copied to be applied | 3 | 1, and 8 KB of garbage | Gone |
| The history file is written | 3 | 8 | The same |
| An answer reads it and expands it | 1 | 6 | The same |
| That is copied into the answer, which grows by doubling | 2 or 3 | 2 | It is expanded into its place. |
| The collector copies arrays | | 3 of its 42 | Fewer |

Outputs have not passed through RocksDB since [history files](history-files.md), so there was no memtable, flush or compaction to take them out of.

## The limit

With warm caches, LZ4 takes 6.2 µs to compress such an output and 1.7 to expand it. We estimate 2 to read it from the tool, 1.5 to check it, 2 for the worker's link, 4 for the replicas' links, 8 for three synced logs, 5 for three history files, and 4 to read it back and send it.
That is about 35 µs. Outputs of 200 bytes had saved 89, so about 55 could be had at most, and the 75 never could.

## What was built

A `Json` may hold LZ4 blocks in place of its text (`CompressedText`). It equals its text, has its size and hash, and expands whenever it is asked for its bytes, so no decision can tell the two apart.
The codec writes the blocks from format 6 on, and the text for any older reader. So nothing else needs to ask for the cluster's format.

A block holds 128 KiB, like a stored piece. So a large output is logged compressed, and each replica stores its blocks as they are, where each used to compress the whole text by itself. `incident` has no such outputs, and that gain was not timed.

A pool's worker sends text, and its gateway refuses blocks: they would have to be expanded to be checked, and a few bytes can stand for megabytes.

### What it gains by itself

`1f0e8914` and `c2a9a576`, alternately, on one 32-core machine with 24 shards and no TLS: `forkline bench incident --modes speculative --rate 1700 --workers 12 --tool-processes 8 --warmup 45 --measure 20 --seed 140211`.
Each run checked 110,582 workflows, with no mismatch.

| Run | CPU a step, µs | Coordinators | Workers | p50, s | p99, s | Cores waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1, before | 776 | 579 | 197 | 16.99 | 31.23 | 142 |
| 1, after | 803 | 552 | 251 | 23.27 | 39.09 | 583 |
| 2, before | 662 | 492 | 170 | 9.26 | 19.42 | 38 |
| 2, after | 641 | 457 | 184 | 8.63 | 17.61 | 21 |
| 3, before | 664 | 489 | 175 | 8.80 | 18.06 | 67 |
| 3, after | 640 | 457 | 183 | 8.68 | 17.91 | 50 |

The first pair is void: the host was short of CPU, and both fell behind. In the others, coordinators save 33 µs and workers pay 11. The older build's cores waited a little longer for the host, and after 45 s it had more of its cold start's backlog left. Both may flatter the change.
From the local profile we had expected no gain at all without TLS.

## Garbage

In those last runs the coordinators' collectors took 57 µs in pauses and 27 in marking. A young collection's cost is small objects: two histograms showed about 190 promoted for each step, and no class of our own has over 5 of them.
We took marking to follow the bytes that are promoted, many of which are the log's. Two changes that had been [set aside](set-aside/applying.md) are back for that reason. Only the second below has been timed by itself.

| Change | What it removes, for each step |
| --- | --- |
| An entry is applied from the log's own array (`d77dd3a1`). | 7.9 KB of garbage |
| Applied entries leave Ratis's cache (`d8cd82b5`). A follower later stopped keeping the last four. | Up to 6.6 KB that lived for two segments |
| Encodings share a buffer, and a group's members are worked out once for each change. | 4.2 KB of garbage, by the profile before it |

**The cache's gain is not proven.** `d77dd3a1` and `d8cd82b5` ran alternately as above, with the seed 140212 and no mismatch. The later build won only the pairs in which the earlier one waited longer for the host.
In the quiet pair it lost, and its collector was no cheaper. So it is reverted, with `db6eda12`, which made followers keep none.

| Pair: before; after | CPU a step, µs | Pauses and marking, µs | p50, s | Cores waited for the host, s |
| --- | --- | --- | --- | --- |
| 1 | 704; 642 | 181; 83 | 13.31; 8.69 | 83; 30 |
| 2 | 674; 631 | 109; 89 | 9.49; 8.82 | 137; 39 |
| 3 | 676; 693 | 81; 87 | 8.75; 8.76 | 19; 14 |

## What was not built

| Option | Why not |
| --- | --- |
| The worker sends the used fields. | It could save the 4 µs of expanding, since the picking would only move. It would put a second source of values under the commit rule, and an adopted or shared call may be read with another usage. |
| Blocks off the heap | Copying arrays is 3 µs of the collector's work, and each block would need an owner that frees it. |
| History that points into the log, so that a byte is written once | It could save the 8 µs of the history file. The log could then not be purged, and repair, erasure and backups all rest on the two being apart. |
| Followers that apply 16 entries at once | An entry at the peak already holds 50 to 70 steps, where that was measured with 14. It would delay a new leader. |
| Another compressor | See below. |

| On 3,744 bytes of the benchmark's text, warm, the best of 25 | Bytes | Compress, µs | Expand, µs |
| --- | --- | --- | --- |
| LZ4, aircompressor (kept) | 1,879 | 6.2 | 1.7 |
| LZ4, native | 1,879 | 6.3 | 1.2 |
| Snappy | 1,927 | 7.2 | 3.6 |
| Zstandard, level 1 | 1,137 | 15.5 | 7.3 |
| Zstandard, level -3 | 1,747 | 11.4 | 4.2 |

Zstandard would add about 24 µs, to save two fifths of the 20 that follow compressed bytes. It is the choice only if disk or network is dearer than CPU.
