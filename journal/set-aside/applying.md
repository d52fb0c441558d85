# Applying an entry

## The problem

With [history files](../history-files.md), the three appliers still took 110 µs of a step of `incident` at 400 a second, and made 18 KB of garbage. The aim was 25.
The floor is about 10: three copies of 2 KB into the page cache, and 1.2 rows of RocksDB. An entry holds only 14 steps, and each woke three threads with cold caches.

## What changed

One profile before and one after, in µs a step. The machine was busier in the first, where the rig took 242 against 221. The changes were measured together, so a row shows only its own frames.

| Change | Its frames | Before | After |
| --- | --- | --- | --- |
| A history file is written in aligned blocks of 128 KiB, and its tail is read from memory (`GrowingFile`). | The file's write | 21.7 | 2.6 |
| A busy follower applies up to 16 entries, or a second's, at once (`ApplierSignal`). | Waking; Ratis's own work; RocksDB's write | 7.8; 11.5; 12.6 | 3.5; 4.9; 5.1 |
| An entry and its steps are slices of the bytes that came. | Joining and decoding; garbage | 10.1; 18 KB | 2.4; 5.1 KB |
| A step is encoded, read and expanded in arrays that each thread reuses. | Garbage of the leader's append, and of reading answers | 12.1 and 13.9 KB | 6.7 and 4.7 KB |
| **The appliers in all** | | **110** | **38** |

So the aim is missed. A quarter of what is left is the four rows of each ending, and the search for an earlier id.

A new leader first applies what it has gathered. A full disk now shows at a later write than the one that met it, which is as safe: only a snapshot lets the log go, and it writes the tail first.

With a full `disk_budget` of 900 MiB, expiry and RocksDB's threads took 11 µs a step in one window of 30 s, against 1 before it was full.

## Rounds

| Option | Result |
| --- | --- |
| All busy shards cut at the same moment, for warm caches (`485b0db7`) | Nothing. In alternating windows a step took 791, 775, 786 and 705 µs with it, and 776 and 736 without. |
| A busy shard cuts when the usual number of writes and readers wait, and not by the clock | Taken. In `BatchTimerTest`'s model it makes 2,252 rounds in place of 2,500, and the mean wait is 37.6 ms in place of 39.5. The longest doubles, to 160. |
