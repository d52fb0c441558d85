# What a round costs

**Problem.** At 400 workflows a second, the cluster makes 300 rounds a second. Each took about 3 ms of CPU and 35 context switches over three nodes, without applying. Raft wrote 28 KB a step, half of it zeros.

**Method.** `bench incident --modes speculative --workers 6` on ten cores of a virtual machine, with the kernel's counters for each thread, and a profile. One run each, before the new codec and store.
The other cores were overloaded, and these were 85% busy, so compare only within a row.

## Each round (`b0723454`)

| Change | Its own part of the profile, at 24 shards |
| --- | --- |
| The JDK's CRC32C in place of Ratis's tables | Filling the write buffer: 14.7 to 4.0 µs a step |
| A hole in place of zeros | Raft's writes: 114 to 61 MB/s. CPU did not fall: the pages that the zeros had made ready are now made one round at a time. |
| A follower finishes an append on the thread that synced it | 12 µs and 0.18 switches a step went, and the writer took about 5 µs of that over. |
| One pause monitor for the process | 7 µs a step, or 0.036 idle cores, and 25 threads a node |
| The cache is evicted by a thread on demand | 25 threads a node |
| The applier waits for a signal that cannot be lost | Ratis's idle wake-ups: 1,650 to 900 a second |
| The slower follower's answer wakes nobody | The leader's event thread: 17.3 to 13.6 µs a step |
| No copy of an entry for its header, or for each follower | The senders' CPU did not move (39 to 38). They now allocate next to nothing. |

Together, Raft's threads with applying went from 358 to 344 µs a step at 400 a second, and from 3,016 to 2,333 at 25. We had expected 60 at the higher rate. Most of a round is the kernel's:
a sync sleeps three times, and each wake-up on this machine costs 20 µs or more.

## Zeros or a hole

That machine's ext4 has no journal. On one that has, mounted from a file, a sync into a hole also commits the journal. Two runs of appends with a sync each:

| Bytes a sync | Zeros: p50, and bytes written for each | A hole |
| --- | --- | --- |
| 4,000 | 0.31 ms, 3.0 | 1.1 to 1.2 ms, 7.0 |
| 50,000 | 0.3 to 0.4 ms, 2.1 | 1.2 ms, 1.5 |
| 200,000 | 0.5 ms, 2.1 | 0.9 to 1.0 ms, 1.1 |

So the first version, which always left a hole, made a quiet cluster worse on the usual file system. A segment now gets one only if the last was filled at 24 KiB a sync or more, which is where the two cross.

## Fewer rounds (`5304dcc1`)

Fewer shards alone gained nothing, because a node's leaders shared 100 rounds a second. A fixed linger of 80 ms would have hurt quick workflows at a quarter of the load at which it did before.
So a shard may linger for a tenth of the time that its workflows' steps take, by a mean in which quick ones weigh most. With 24 shards on three nodes that changes nothing.
With 6, Raft's threads took 188 µs a step at 400 a second, of which 101 without applying, and 1,633 at 25.

## Not built

| Option | Why not |
| --- | --- |
| `O_DIRECT`, or segments that are used again | The page cache costs about 15 µs a step at 6 shards. The first rewrites a synced block in each round, and not every file system has it. The second keeps deleted namespaces' bytes. |
| A log of our own under Ratis | By the profile it would save about 15 µs more, and two threads a replica. It would replace the part of Ratis that has given no trouble. |
| Entries for the second follower only with each heartbeat | A sixth of the rounds, for a third copy that is always behind |
| Fewer heartbeats when idle | They are a third of an idle cluster's CPU, but the election time-out rests on them. |
