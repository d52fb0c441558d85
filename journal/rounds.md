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

## A longer linger (`559f4689`)

At 400 a second with 6 shards, one warm cluster changed its longest linger every 17 s. The figures are µs a step. The machine grew quicker meanwhile, which the rig's own cost shows.
The last row is how much longer a workflow took than it would have with every guess right, at the first quartile. The median is too noisy for windows this short.

| Linger, ms, in the order run | 160 | 80 | 120 | 80 | 160 | 120 |
| --- | --- | --- | --- | --- | --- | --- |
| Raft and applying | 69 | 86 | 70 | 80 | 67 | 63 |
| API and answers | 57 | 62 | 55 | 58 | 55 | 53 |
| The rig | 214 | 226 | 191 | 191 | 193 | 180 |
| Wait over the ceiling, ms | 223 | 128 | 169 | 119 | 184 | 170 |

So 120 ms saves 10 to 20 µs, and adds about 45 ms, or 0.6%, to the wait. We had expected 25, and as much again from 160, which gave nothing more.
We took 120, since the goal allows the wait 2%. It is a poor bargain in cores, at under a tenth of one, and by arithmetic it does nothing at peak, where a shard has its 600 facts sooner.
A shard with under 200 facts a second lingers as before. `overhead` then had a gap of 88 ms at p99, in one run.

The readers of answers set a timer after each commit, in case one of them is stuck. Without it (`9c390404`) they took 14 to 17 µs a step, against 14 to 18 on a node beside them. That was reverted.

## An idle cluster (`eda1aaad`)

A heartbeat cost 0.8 ms at each end, since its long way through Ratis is always cold. Once a follower has all that its leader could tell it, one message between the two nodes now stands for the heartbeats of all such groups. It only resets timers, at the old pace, and a full exchange follows every 4 s.

With 6 shards on a busy machine, Raft's threads went from 0.078 to 0.047 cores, most of it now the metadata group's leases. The whole cluster went from 0.24 to 0.17 without its compilers, and from 0.34 to 0.23 with them, against a goal of 0.1.
Those are single runs, 45 and 60 s after a start. The rest is a dozen jobs of 3 to 25 ms a second. We did not slow the pulses, the beats between coordinators or the timing of the disk, because each sets how soon a fault is noticed.

## Not built

| Option | Why not |
| --- | --- |
| `O_DIRECT`, or segments that are used again | The page cache costs about 15 µs a step at 6 shards. The first rewrites a synced block in each round, and not every file system has it. The second keeps deleted namespaces' bytes. |
| A log of our own under Ratis | By the profile it would save about 15 µs more, and two threads a replica. It would replace the part of Ratis that has given no trouble. |
| Entries for the second follower only with each heartbeat | A sixth of the rounds, for a third copy that is always behind |
| Three shards by default | By estimate 20 µs a step less than six. But three cold leaders would have to carry the peak, and one coordinator's loss would double another's load. |
| A longer linger at light loads | About 450 µs a step at 25 a second, in one run on a starved host, for 1% of the wait |
