# Hedging where it is seen to pay

The release assumed that a quarter of every tool's variance is drawn afresh for each attempt ([hedging.md](hedging.md)). On `steady`, where none is, 6.3% of its calls were useless hedges. It never hedged late, so on `stalls` one stuck attempt set a workflow's wait. The planner could not know better, because the slower attempt ends after its step is confirmed. `dfb7d21` reports both attempts' times, and `e302f21` learns from them.

The method and the figures' form are as in [one-price.md](one-price.md).

| | The release | Now |
| --- | --- | --- |
| `steady`: hedges, as a share of calls | 6.3% | 0.34% |
| `steady`: p50 at tool time | 2.11 at 1.55 | 2.09 at 1.35 |
| `stalls`: p99 at calls | 1.72 at 1.30 | 2.88 at 1.34 |
| `noise`: tool time | 1.000 | 1.017 |

So p99 on `stalls` is 40% shorter, for 2% more calls.

## What to learn

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| How often the hedge wins | A steady tool with a little jitter gives 50%, by a millisecond. |
| The correlation between attempts, in the release's model | Stalls look like fresh variance, so every call would be hedged at its start. It says nothing of late hedges. |
| A prior that hedges pay, worn down by evidence | Costs some ten hedges for each tool, moment and coordinator, which is over 1% of a short run. |
| **What hedges saved and took, for each tool and moment, from a fixed ration of trials** | Trials stay under 1% whatever the traffic. |

A start hedge is scored by half the gap between the two attempts, which has about half the noise of what it really saved. The gap is cut off at the age at which a late hedge would have been sent. Otherwise 2% of stalls would make hedging every config lookup look worthwhile.

"Late" was first the 95th percentile alone. For a tool that always takes the same time, that is reached by every call, so it is also at least twice the median.

## What it costs

A namespace with a few dozen runs gets no start hedges, since none has been seen to pay. `learning` is 3% slower than in the release for that reason, at 1.27 times the tool time in place of 1.41.

The story of a stalled read first ran on the tool server that all contract stories share, and got no hedge in two full runs. Other stories make that server answer 429 and time out, which holds guesses back at all of it. The story now has a server of its own.
