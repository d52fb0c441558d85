# Leadership follows health

A dead coordinator cost a second, and a sick one cost minutes. At 1,700 workflows a second, with a calm p99 of 17 s, one slow disk gave a p99 of 87 s and
32 busy loops on one machine gave 62 s. The node kept its shards, refused their work, and logged nothing. One cut link could stop 28% of all workflows until it was mended.

## Who judges, and by what

TiKV samples a store's own requests into a score from 1 to 100. Its scheduler takes the leaders off a store that reaches 80, only if no other is slow, and gives them back after a set time
([PingCAP's docs](https://github.com/pingcap/docs/pull/15220), [tikv/pd#7156](https://github.com/tikv/pd/issues/7156)). In CockroachDB a stalled disk keeps a node from renewing its liveness, so its leases move.
[A guide to running it](https://www.netdata.cloud/guides/cockroachdb/cockroachdb-node-liveness-failure/) says that a node which recovers just enough to renew then flaps, and that this is worse than a crash.
We took the score, the comparison and the time on trial from the first, and from the second that peers must be able to act without the sick node.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who decides | Each node, from vitals that all broadcast | The metadata leader: it may be the sick one, and each verdict would be a commit. |
| Against what | A majority of the live peers, and a floor below which slowness is harmless | Fixed limits: they would empty every node of a busy cluster. |
| What is measured | A probe of the disk, a probe of the CPU, and the real work's delay | The delay alone: it falls to nothing once the shards have left, so it cannot show a cure. |
| How much leaves | All for a bad disk or CPU; one shard at a time for mere delay | All in every case: a node that is only a little too small would swing between all and nothing. |
| How clients learn | A header on every answer | `/healthz` failing would get the node restarted. `/readyz` means that another node may stop, and a slower machine would block rolling restarts for ever. |

These were reasoned about. What follows was measured.

## What we got wrong

**A short CPU probe sees little.** We timed 4 ms of work (`abc942b`). Under 32 busy loops on 8 cores it waited 1 to 19 ms, and on healthy busy nodes up to 19 ms too, since the kernel lets a sleeper in first.
The node was judged well and sick again four times in 40 s. With 10 ms of work (`fa44253`) the two ranges were 6 to 59 ms and 0 to 38 ms, and it came back once too early. So a wait of a few milliseconds now
counts only on a machine that other programs fill (`5f8b6fd`). The node then stayed out for the whole fault. The probe alone still finds a quota or a stolen core, which no load figure shows.

**A starved node cannot be its own doctor.** The new rule of the fault runs failed at once, on a node that ran for a twentieth of the time.

| Build; 3 coordinators on 4 cores, 25 workflows a second | Slowest submission | Over 5 s |
| --- | --- | --- |
| The check runs with the node's pulses, which had all but stopped | 8.6 s or more | 44 of 2,076, with other faults too |
| The check has its own thread | 14.5 s | 11 of 1,161 |
| Peers also overthrow a leader that none has heard for 1.2 s | 3.0 s | 0 |

Each row is one run, on a machine that was busy with other builds. Raft's heartbeats are so cheap that they kept coming, and so every pre-vote failed. An overthrow skips the pre-vote. It is safe to
conclude that much from silence only because of the detours below: without them, one broken link would look the same.

**Delay is not always sickness.** A cold node in the contract tests was called behind, gave its shards away, and so repeated a read before its `Retry-After`. A node with fewer than 250 live workflows is now never behind.
In the other direction, a node that returned after its replicas had been rebuilt lagged by 0.6 s on its first shard. Its peers were taking shards too, so it was not judged sick. Its throttle, which had seen no workflows yet,
then gave 44,000 answers of 429 in 25 s. So a delay just after taking a shard over refuses nobody while a peer has room.

**Elections spread shards badly.** After the loss of a zone, the four nodes left led 8, 4, 7 and 5. A stand-in now passes a busy shard to a replica that leads two fewer (`6e29264`), which gave 5, 7, 6 and 6.

## One broken link

We could have moved leaders away from both ends of the link. But the lease, requests from clients, shared keys and the tools' limits all need some path between any two nodes, and each would have needed its own cure.
So a node that misses three beats sends its own through a third, and the way round is then a link like any other. Nothing above the mesh changed. Raft has no detour: the shard commits without that follower.

A worker's link has a narrower one (`0218bde`). Reads simply start again elsewhere, so only the question about a write, and its receipt, go through another coordinator. The worker needed no change, since it already answers whoever asks.

## Healing

The metadata leader counts a coordinator's absence in its own rounds and forgets the count with its term, so neither its pause nor its isolation writes anyone off (`5224874`). We keep no record of the death: the node stays a member
with no replicas, and ordinary balancing fills it if it returns. Recording it as removed would have made a person readmit it. A lost zone is not rebuilt in the other two, since each group would then have its majority in one.

For a worker in another container we considered a successor's word that it has the same id, which two live pods can also have, and a lease, which a paused process outlives. A file lock is released by the kernel only at exit.
It is believed only within one boot of one host, because a network file system gives a partitioned client's locks away.

## Stopping

A stopping node used to answer its open long polls with 503 ([failover.md](failover.md#a-rolling-restart-at-half-load)). HTTP cannot hand a request on, and the contract allows no redirect. So it now waits up to 20 s for them, as a follower (`a8df9bf`),
which is longer than 99% of `incident`'s workflows and shorter than Kubernetes's default grace. A poll that outlasts that still gets 503.

## At peak

`bench incident` at 1,700 workflows a second, from three generators. There were 6 coordinators of 8 cores in 3 zones, 300 workers on 6 machines, TLS, and a `disk_budget` of 2 GiB. A software tunnel carried the traffic.
Each column is one run of about ten minutes, with its own seeds and a later build. A figure is the p99 of the worst 10 s of arrivals, in seconds. The release's figures come from another day, and 600 workers.

| Fault | Release | First | With a client that leaves in a second | With the machine's load | Last |
| --- | --- | --- | --- | --- | --- |
| None | 17 | 18.3 | 18.3 | 17.0 | 17.8 |
| A disk held to 100 operations a second, for 40 s | 87 | 18.4 | 19.4 | | 18.2 |
| 32 busy loops, for 40 s | 62 | 18.5 | 18.3 | 17.2 | 18.9 |
| A zone cut off for 60 s | 28 | 28.2 | 22.7 | 21.9 | 23.1 |
| A coordinator paused for 10 or 15 s | | 21.0 | 20.1 | | 19.0 |
| One restarted | | 18.7 | 19.1 | | |
| One killed, and in the last two runs replaced | | 18.4 | | 17.9 | 18.4 |
| The replaced one returns | | | | 33.1 | 19.2 |
| Three of one coordinator's five links cut, for 30 s | | | 18.7 | | |
| 100 workers cut off from one coordinator, for 20 s | | | 18.9 | | |
| Answers of 429 | over 200,000 | 0 | 0 | 44,000 | 0 |

Every workflow was checked, about a million in each run, and none had a mismatch. Only the lost zone, with its 100 workers, clearly added to the doubts that the workload's tools cause: by 900 to 1,000.
The slowest node to be ready took 99 s from its start, which included being sent all its replicas again. Rebuilding a dead node's 12 replicas, 2 GiB in all, took about 50 s.

The goal was 1.25 times the calm p99, and **the lost zone misses it**, at 1.24 to 1.30 in the last three runs. The median also rises by a quarter for half a minute, so we take it that four nodes at peak stop guessing.
In the last run, a node that had just restarted was called behind three times in a minute. Each time it gave up only one or two shards. We have not run the hour with faults at random.
