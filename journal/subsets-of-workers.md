# Workers times coordinators

**Problem.** Each worker has a link to each coordinator, and beats on it twice a second. At 600 by 24 that is 14,400 links, and an estimated 24 idle cores. Each new leader also asks every worker.

**Not built.** This is what reading the code showed, and nothing here was measured.

## The plan

Pools already have the mechanism: a gateway publishes the changes among its workers (`GatewayRoll`), and any leader reaches them through it (`GatewayRelay`).
An ordinary worker would dial three coordinators, by rendezvous hash, two of them in its zone. A coordinator would pick only its own workers for new calls, so no ordinary call takes a second hop.
The relay would carry only what a new leader inherits.

## What the pools' code lacks for that

| Gap | Why it matters |
| --- | --- |
| A gateway sends a report to the shard's leader, not to the one that asked | With three links, an unacknowledged outcome would arrive three times. |
| `PoolRoster` says "lost" whenever a worker's route changes | A leader then repeats its reads. Losing one of three links must cost nothing. |
| A roll is dropped while the metadata is not current | Open calls must go on without the metadata group. |
| A worker whose three coordinators are all down is silent | Losing coordinators must put no write in doubt, so it must find others within `Senders`' ten questions. |
| `hasStopped` is never true through a gateway | Only a neighbour on the same machine can prove an exit, and it may be linked elsewhere. |
| A drain waits for a word from every shard's leader | `Clear` must come through the relay. |
| `WorkerSilence` takes a node with no worker for deaf | With fewer workers than a third of the coordinators, workers must dial more than three. |
| A resend prefers its original's worker, and an allowance names every worker | Both must allow for workers that are reached but not picked. |

To stop asking every worker, a new leader needs to know where its shard's calls can be. A roll could list, for each worker, the shards whose calls it holds; or one `Adopt` could go to each gateway, which answers for all its idle workers at once.
The second is simpler, but the workers that it spares are not fenced, so the gateway must then refuse the old term's reads itself.
