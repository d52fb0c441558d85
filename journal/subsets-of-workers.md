# Workers times coordinators

**Problem.** Each worker had a link to each coordinator, and beat on it twice a second. At 600 by 24 that is 14,400 links. Each new leader also asked every worker.
We had estimated 24 idle cores for that. It was under 3.

## Options

Only the last was built.

| Design | Why not, or why |
| --- | --- |
| Keep all links, and let the unused ones be silent | Sockets and handshakes still grow with both. |
| Three links, and a relay through them, as pools have | The first plan. Large values, clocks, go-aheads, exits, drains and lost routes would each have needed a second way. |
| **Three homes, and a visit to any leader that needs the worker** | A visit is an ordinary link, so no call's path changed. It costs handshakes at each change of leader. |

## The design

It begins past five coordinators, in format 4. `Itinerary` is the worker's side, and `WorkerSubset` the coordinator's.

| Need | How |
| --- | --- |
| A new leader reaches each holder of its calls | A worker tells its homes the shards that it is tied to. Each second they say who leads those, so a lost message mends itself. |
| It waits for a `Retry-After` that only a worker holds | It asks its peers whom they have sent, and starts no read until those have come, for 1.5 s at most. |
| A deposed leader is fenced | A worker is also tied to each shard whose leader could pick it, until the next has heard it. |
| The log names a worker that holds nothing | It is sent for by name. The answer also brings proofs of exit. |
| Growth | A tie stands for the shard's heirs too. |
| Few workers | A coordinator with under four borrows from a random peer. It borrows none for being short of room. |
| All three homes fail | After 2.5 s the worker tries nine more. A coordinator that hears no majority says nothing, and so counts as failed. Only a unit test has all three fail. |
| A drain | It dials all. |

One seed in eleven of the simulator has six to eight coordinators and the real `Itinerary`, with the coordinator's side modelled. 5,455 such seeds passed, and 2,000 after the last change.

## Measured

Idle, with 24 coordinators and 24 shards on 32 cores, and no TLS. Before and after ran alternately. One run's output was lost, and the host was short of CPU in the first.

| | Ends of sockets | Cores with 600 workers | With 25 |
| --- | --- | --- | --- |
| Before | 30,250 | (6.53), 4.49, 5.06 | (2.72), 1.90, 1.99 |
| After | 5,200 | 3.59, 3.51 | 2.15, 1.87 |

## What went wrong

| Fault | Found by |
| --- | --- |
| The shell never counted a beat, so no visit ended. The simulator has its own shell, and passed. | `WorkerSubsetTest` |
| A leader on the smaller side of a split could not send for workers whose homes were on the larger, and put their writes in doubt. Such a node now counts as cut off, and waits. | A second model, by reading and then on real processes |
| A slow home got a stand-in after 2.5 s, which costs a handshake and slows the next. A worker now waits 15 s while any coordinator answers, and keeps its old links until a new home speaks. | Suspected after [a rehearsal](cold-peak.md#1000-nodes-on-one-machine). Its gain was not measured, and the next rehearsal still had a storm. |

## What still grows

| With | What |
| --- | --- |
| Coordinators squared | Five beats a second on each of two links, vitals, and gossip, whose learning is capped. It is within the 2 cores above. |
| Shards squared | Each new leader greets every shard, once. |
| Workers times coordinators | Handshakes, when all workers drain, or hear no coordinator. A growth by 16 times also sends most workers to most coordinators once. |

RocksDB's jobs and the threads for listings now follow the cores. A worker process still has four threads for slow work and one for huge replies, and scales by processes.
