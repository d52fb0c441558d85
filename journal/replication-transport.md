# What carries Ratis's messages

**Problem.** The whole system may spend 0.37 ms of CPU a step. At 15,000 steps and 1,000 replication rounds
a second, each millisecond that a round costs takes 0.07 ms of that. Recovery also needs a say in every
message, and a leader that can forget a follower's acknowledgements, which Ratis's senders cannot.

**Method.** `RoundCost` in the replication module's tests: three JVMs, 24 groups, 1,000 entries of 5 KB a
second offered, one in flight a group, an empty state machine, ext4 with fsync, 40 s of warm-up and a 15 s
window. CPU is the sum of the three, with the load generator. The 32-core virtual machine was shared (load
average 48 to 113), so the variants of each run were started side by side. Compare within a column only.
Commit 17e378b has the two stock transports.

| CPU a round, ms (rounds a second) | Run 1 | Run 2 | Run 3 | Run 4 |
| --- | --- | --- | --- | --- |
| Ratis's gRPC | 2.43 (994) | 2.73 (967) | 2.53 (961) | 2.92 (997) |
| Ratis's Netty RPC | 1.92 (907) | 2.13 (832) | 2.07 (666) | 2.42 (971) |
| Ours: blocking sockets | 1.86 (997) | 2.17 (990) | 1.94 (994) | 2.03 (997) |
| Ours, and Ratis's metrics discarded | | | 1.71 (988) | 1.88 (997) |

| Run 4 | p50 | Worst node's p99 | Idle cores | Paused leader replaced: median, last |
| --- | --- | --- | --- | --- |
| gRPC | 1.5 to 2.5 ms | 19 ms | 0.34 | 1.08 s, 1.23 s |
| Netty RPC | 1.5 to 1.7 ms | 45 ms | 0.28 | 1.16 s, 1.48 s |
| Ours, no metrics | 1.2 to 1.4 ms | 18 ms | 0.28 | 0.78 s, 1.17 s |

A killed leader was replaced in a median of 0.85 to 0.99 s on our transport, and the last group in 0.98 to
1.34 s. The worst pause on 32 cores took 1.56 s. With all three JVMs pinned to two cores that other work
also used, the load (982 rounds a second, 1.89 cores) caused no election, and replacing a paused leader
took a median of 1.5 s and at worst 2.4 s.

**Choice.** Ours, without metrics: about a third less CPU than gRPC. Netty RPC cost about what ours did with metrics, but fell
short of the offered rate in every run. Ratis gives each follower a thread anyway, so that thread writes
and reads its own socket, and no event loop is woken. A transport of our own over Netty was only reasoned
about: it adds two hand-overs at each end.

**Wrong guess.** We expected the transport to be most of a round. A profile by thread of our variant (with
metrics) put 0.80 of about 2 cores in Ratis's log writers, which sleep four times an entry; the socket
threads at both ends had 0.56. What is left is one fsync for each group and round. The way to spend less is
fewer rounds. Idle CPU is mostly the same for all variants; the window follows the load at once, and in
the one profile taken, the JIT compiler was its largest part after the load generator.

**Other things that reading Ratis changed.** None of these was measured.

- Its write buffer must hold the largest entry, in direct memory, for each group. Entries of up to 64 MiB
  are cut into records of 512 KiB, so a group needs 768 KiB.
- Its snapshot transfer hashes with MD5, holds the server's lock, and syncs nothing. Ours sends the files
  beside Ratis and restarts the replica on them. Only files that the last snapshot did not link are summed.
- It does not sync the directory after it creates a segment. We do.
- Each replica has a Ratis server of its own, so that it can fail and restart alone. That costs a pause
  monitor each: 0.026 cores for 72 replicas, in the same profile.
