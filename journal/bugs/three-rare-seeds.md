# Three seeds in which the oracle asked too much

Each failed on 01ed59a2, once in 490,000 seeds. None changes an answer. Each rule is now narrower for that case alone.

| Seed | Rule | What happened | The rule now |
| --- | --- | --- | --- |
| 176938 | A tool's `max_rate` is kept | A read waited 0.7 s for room at its worker, and left beside five later ones. | Such a read counts from its order. The promises already allowed for a worker that stalls, and now name room. |
| 180579 | A `Retry-After` is kept | A hedge was ordered with its guess, and spent 2.9 s on a pool's slow line. The refusal came meanwhile. | For a pool's read with no limit, it goes by the order. The promises say so. |
| 324133 | Retries end with `retry_for` | A resend was due after its step's 300 ms, and queued for 5 s at a declared limit, which is not charged. The oracle charged the hung attempt's whole time. | Behind other writes, only the step's time-out counts. |

`SimulationTest` runs the last two. The first tells another story by now, and was checked with the new rule on the old code.

## Why the first two stay as limits

Both are real: a tool can see a call sooner than it asked. [The promises](../../docs/promises.md) state both. It then refuses that call, which is retried. These cures were weighed on paper, and none was built.

| Limit | Cure | Why not |
| --- | --- | --- |
| `max_rate` | Hold each token until the worker says that the read has left, as for pools | Every such read pays for a rare stall. A bucket then gives only its burst in each round trip, which took a pool's tool with `max_burst: 1` [from 37 reads a second to 13](../staging.md#what-it-costs). A busy cluster's round trip is two ticks, or up to 32 ms. |
| | Send no read that has waited 0.25 s, and queue it for a new token | It loses its place in the worker's line each time, so at a worker that stays short of room it never leaves. |
| | Keep the place, and ask for a new token | The gate gives a token and a place under `max_concurrency` together, so the read would wait for the place that it holds. |
| | Pace late reads at the worker | The calls that it bunches with are at other workers. |
| `Retry-After` | Have the worker remember refusals | A hedge goes to another worker where there is one. |
| | Ask the leader just before each read leaves | That is a round trip on the slow line for every read of a pool, and the refusal can still cross the answer. |

No cure could end either limit, since a pause of the worker or of the network does the same after any check.
