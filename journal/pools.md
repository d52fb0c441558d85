# Pools

## The problem

A customer's worker can only dial out, often through a load balancer, so it reaches one coordinator and cannot choose which. Any coordinator's leaders may have calls for it.
An ordinary worker has a link to every coordinator, and beats twice a second on each: about 1.7 ms of CPU a second for each pair, by the earlier figure of 24 cores at 600 by 24.
4,000 such workers on three coordinators would take 20 cores, and the goal is one. And this worker may lie.

## One link, and a gateway

Only the chosen design was built. The others were judged on paper.

| Option | Why not, or why |
| --- | --- |
| Dial the balancer until every coordinator has answered | It may never end, and costs workers times coordinators. |
| A tunnel to each coordinator, through one link | The worker would not change, but its beats would still reach all. |
| Coordinators subscribe to a pool when they have a call for it | Nothing for an idle pool. But a pool with one workflow a minute is watched by all, and its first guess finds no worker. |
| **One link. Its coordinator, the gateway, tells all others who comes and goes, and relays** | No link, beat or timer grows with coordinators. Each coordinator does keep an entry for each worker, and hears of each change. |

- Rolls are numbered, and a gap fetches the whole. A gateway's tick twice a second is of constant size.
- Deadlines need each worker's clock. A roll has its offset from the gateway's, so one tick dates them all. Extrapolating at the receiver was dropped: a pause while a roll was on its way would have made every later write late.
- To the worker every coordinator has one name. So its reports follow it to a new link, and `core.worker` did not change.
- The link is a WebSocket, since balancers pass nothing else. Inside it is the usual Ed25519 handshake, so no balancer's log has the token.
- A pool is a token named `NAMESPACE/POOL`. Restores, `token keep` and a namespace's deletion then needed no code. A worker's id has a part of the token's hash, so a pool that is made again cannot speak for the old one.

## No unsent write in doubt

A site that is cut off seems linked for up to 4.5 s, and each write that was sent meanwhile would be in doubt. So the leader's node first asks the gateway to hear the worker, and reports the write unsent itself if that fails.
That costs a write one more round trip, also covers a dead gateway, and lets a worker drain with no word from each shard. It also caused [U3](bugs/U3.md).

## What a liar could have done

| It says | Without a check | Now |
| --- | --- | --- |
| An output that is no JSON, or a stand-in | Text spliced into answers; a value of another tenant's from the store | `ReportBounds` closes its link |
| Terms, exits, the time | Other shards skip terms | Dropped |
| An offer in another namespace's name, or one that it never sends | That tenant's room is taken | Its own namespace's share, of a budget apart |
| A frame's length of 256 MiB | The gateway allocates it | 96 KiB, and 8 MiB if offered |
| Reports without end | A leader's mailbox grows | Each pool has an account, which orders refill and redialling does not |

## How it meets the rest

| With | Ruling |
| --- | --- |
| A cancel, a hold | The last look comes after the worker is heard. The gateway withdraws a write if its holds differ from the leader's. A cancel does not reach one that waits there for room. |
| A deadline, `retry_for` | Both run while a pool is empty. `retry_for` does not while the cluster may be to blame: for 15 s after a gateway fails or a node starts, and 1 s after any link closes. |
| A doubt | `sender_stopped` comes only from the worker's own report. A resend stays in its pool. |
| A new leader | It asks only the pools that its workflows' tools name, and each holds up only its own reads and places. |
| A resume, a shared key, a dry run | As ever. A tool that moves to another pool is like one with a new host. |
| A restore | The token gets 503 until it is kept. |
| An upgrade | It needs format 4. The link stays at that format, since customers upgrade in their own time. |
| Growth | The gateway sends a report to the leader of each shard that may have inherited its call. |

## Commands

| Choice | Why |
| --- | --- |
| `setsid`, and a look through `/proc` | Java cannot make a process group. A session also holds what `set -m` and `timeout` put in groups of their own, and a signal to a group would count zombies. |
| `cat` behind standard output | Java closes a pipe when its process exits, which would cut `exec > >(tee log)` short. A file would be emptied by `>/dev/stdout`. |
| Standard input from a file | See [U1](bugs/U1.md). |
| A refuted read runs on | Killing `psql` does not stop its query, so its place is still in use. |
| MCP servers are kept, with one call each | One can then be killed at a time-out with no harm to another call. The SDK's client was passed over, since it starts the process itself. |

## Runs

All were on one machine, with three coordinators.

| Run | Result |
| --- | --- |
| A worker behind a CONNECT proxy and nginx with TLS, at 25 workflows a second with `retry_for: 1s`. Its gateway is paused for 12 s, then killed, then stopped; then the worker drains. One run, on shared cores. | 1,178 of 1,178 completed, with no doubt and no repeat. The slowest took 7.9, 4.5, 1.5 and 0.9 s, for 0.8 s of calls. |
| `database-locks` on PostgreSQL 15, Redis and the reference file server, to its approval. 20 of each mode in turn, always on the same lock. | p50 182 ms in `parallel` mode and 138 ms with guesses. With 0.5 s added to each call, 1,700 and 635 ms. |
| The worker is killed in mid-script | It ran once, and was in doubt after 6.3 s, without `sender_stopped`. |
| `TwoCustomersTest`: two network namespaces, 1,000 workflows each, one cut for 11 s in mid-write | No repeat, no doubt for a workflow that began after the cut, and no trace of the other's name. The other's p99 was 237 ms before the cut and 227 ms during it; on shared cores, 317 and 279 ms. |
| `PoolCost`: 2,000 pools of two idle workers, with no TLS, in three windows of 8 s | The coordinators used 0.62 to 0.70 cores in all, against 0.38 to 0.55 with one pool. On shared cores, 0.50 to 0.58 against 0.35 to 0.44. |
| `PoolCost`: p50 of a step to an instant tool, by the cluster's own worker and by a pool's, 40 workflows each in turn | Reads 4.5 and 4.4 ms, writes 13.6 and 11.6 ms. On shared cores 5.9 and 6.2 ms, and 13.9 and 13.9 ms. What a pool adds is lost in the noise. |
| `forkline faults --pool`, 60 s, at a load average near 190 | **Failed**: 2 of 83 jobs were abandoned with no worker lost. The cause was [a late worker's clock](bugs/late-job-clock.md), and not the pool. |
| The same for 80 s, with kills, pauses and a growth | **Failed**: the restored cluster, which has no pool's worker, never answered for one workflow with an output of 68 KB. The other rules held in both runs. |
| That run again at `3b2ca77e`, which mends the store's loss of large workflow outputs | Passed, with 12 faults. |

## Commands against HTTP

`database-locks` ran to its approval on PostgreSQL 15, Redis and the reference file server, each 0.5 s away behind a relay. One namespace had the shipped commands. Another had the same three behind a small HTTP server, also through a pool.
Eight databases were drawn unevenly, and each was really blocked, by its usual service 4 times in 5. Each incident ran in all four ways. A run is a new cluster and 50 incidents, of which the first 15 are not counted. No answer was wrong.

| Seed | Commands, p50 in ms: parallel → speculative | Over HTTP |
| --- | --- | --- |
| 1 | 1,860 → 790 (2.35 times) | 1,883 → 859 (2.19) |
| 2 | 1,781 → 721 (2.47) | 1,783 → 752 (2.37) |
| 3 | 1,765 → 737 (2.39) | 1,741 → 717 (2.43) |

All had four cores of a busy machine, at 46e03392.

## The guide, and the alert

The guide's two shell blocks ran word for word, in a private network that had its host names, nginx with TLS before three coordinators, and a real Prometheus. The customer's block took 7.3 s.
Our first try failed, since that network's host name did not resolve. The worker then says to give an `id`.

That Prometheus had the shipped rules, and looked every 5 s. With the worker killed and no call waiting, `ForklinePoolHasNoWorker` stayed silent. It fired 67 s after a submission. It was gone 9.6 s after a worker was started, and the workflow completed.
`forkline pool list` and `status` named the worker, and `NoTerminalTest` sees one come and go on the console's card.
