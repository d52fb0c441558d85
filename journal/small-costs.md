# Requests, gossip, the guard's mail, ids and expiry

**Problem.** These were thought to take 50 to 60 µs of a step. Gossip and the guard's mail also grow with the cluster: on 18 coordinators their threads took 55 and 39 µs at 6,600 workflows a second, and 129 and 74 at 1,700.

Shares below are from two profiles. One is of three coordinators on four shared cores at 150 workflows a second, not yet warm. The other is of one of those 18.

| Change | What the profile showed | What it gains by itself |
| --- | --- | --- |
| A submission can wait for its workflow. | The API's threads took 13% of a step, and over half of that was the same for any request. | One request and one answer for each workflow, of two. Its CPU has not been timed. |
| A ledger keeps running sums of the nodes' reports, and a path reuses one array. | Building the answer was a quarter of the mail's thread on 18 nodes. The arrays were 2.2 KB of a step's garbage. | An answer no longer grows with the cluster. 2,000 seeds have the same 8,573,526 events before and after, and the same count of each race. Its CPU has not been timed. |
| A busy node's peers share 32 routine lessons in each round of gossip. Each told 16. | Absorbing was 70% of the lessons' thread on 18 nodes. | By arithmetic, a node of 18 hears 17 of them in a round, and not 272. New lessons are all told as before, and three nodes do not change. Its CPU has not been timed. |

## What less gossip costs

`forkline lab incident`, one seed for each row, before and after.

| Rule | Coordinators; workflows a second | p50, s | p99, s |
| --- | --- | --- | --- |
| The smaller share always | 18; 68 | 8.14 to 8.30 | 17.04 to 17.27 |
| **Only after a round in which the node itself had 16** | 9; 225 | 8.01 to 8.04 | 16.52 to 16.62 |

We had expected the first to be free. But a quiet node sees too little for itself, and has no CPU to save either.

## How a submission asks to wait

| Option | Result |
| --- | --- |
| `?wait=30s`, as for a `GET` | A node of 0.3 refuses an unknown parameter, so each client would need a second way during an upgrade. |
| **`Prefer: wait=30`** | Chosen. A server may pass it over, which is also the right answer from a node that is full or stopping. To give that a 429 or a 503 would hide a workflow that exists. |
| The leader holds its first answer | Not built. It would save a message between threads, but needs a new format, and a lost leader would turn a 201 into a 200. |

A waiting request's body moves from the budget of bodies to that of waiting requests. Otherwise those that wait could keep new submissions out.
`forkline run` still makes two requests, since it shows each step as it commits. The benchmark times only one submission in 17 now, because the others' answers say nothing of when they were accepted.

## Not built

| Idea | Why not |
| --- | --- |
| A filter for new ids | RocksDB has one, in its tables and its write buffer. All the look-ups together were 0.5% of a step. |
| Cheaper expiry | It had 17 of that coordinator's 2,272 samples, and most were copying. |
| Fewer reports from the guard | Writes wait on them, so this changes what is safe. |
| To plan again only when something that the plan reads has changed | A plan reads the clock: what a fork is worth depends on how long the open calls have run. So to skip one changes decisions. Planning was 18% of the leaders' time, and its largest method under 1%. |
| Trims of the leaders' other work | No path of theirs had over 3% of their time, but for encoding batches. Seals are their largest avoidable garbage, at 1.3 KB of 114. |
