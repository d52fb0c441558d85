# Three seeds in which the oracle asked too much

Each failed on 01ed59a2, once in 490,000 seeds. None changes an answer. Each rule is now narrower for that case alone.

| Seed | Rule | What happened | The rule now |
| --- | --- | --- | --- |
| 176938 | A tool's `max_rate` is kept | A read waited 0.7 s for room at its worker, and left beside five later ones. | Such a read counts from its order. The promises already allowed for a worker that stalls, and now name room. |
| 180579 | A `Retry-After` is kept | A hedge was ordered with its guess, and spent 2.9 s on a pool's slow line. The refusal came meanwhile. | For a pool's read with no limit, it goes by the order. The promises say so. |
| 324133 | Retries end with `retry_for` | A resend was due after its step's 300 ms, and queued for 5 s at a declared limit, which is not charged. The oracle charged the hung attempt's whole time. | Behind other writes, only the step's time-out counts. |

`SimulationTest` runs the last two. The first tells another story by now, and was checked with the new rule on the old code.
