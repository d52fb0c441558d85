# Severe incidents first

## The problem

In `storm`, calls queue at full tools for 7 s of the median wait and 23 s of the p99, and every workflow waited in the order of its age.
A priority must pass that queue, on whichever coordinator the two workflows are led, and nobody may wait for ever.

## Options

The first two were set aside by reasoning, and not built.

| Option | Verdict |
| --- | --- |
| A head start: `high` queues as if it were 30 s older. | It is one line, and starves nobody. But behind a backlog of five minutes a severe incident still waits four and a half, which is just when it matters. |
| Strict order, with every fifth place for the oldest call. | Exact on one node. But with a limit smaller than the cluster, a node that has only `low` calls never gets a place to count, so the keeper of the limit would need a second rule and a new field. |
| Strict order, but in a fifth of all half-seconds, workflows over 30 s old go first. | Chosen. |

The chosen one is only a number for each call, its rank, which nodes already reported as the age of their oldest call. So the keeper did not change, and neither did the messages.
A short queue is in strict order, since nobody in it is overdue. The half-seconds are drawn from the time, not counted, because calls that always take the same time could miss a regular pattern for ever.

At a server with a declared limit, the queue holds many namespaces. With one order for all, a tenant could pass its neighbours by marking everything `high`.
So namespaces take turns there, and a priority chooses only which of its own calls uses the turn. That also keeps one tenant's backlog from delaying another's single call on the same node.
The price is that, between nodes, a server's places still go by age alone. That shows only where its limit is smaller than the number of coordinators.

## Measured

`bench storm --share 0.04 --workers 6 --seed 601 --warmup 60 --measure 240`, on one quiet 8-core machine, once each. A tenth of peak does not fit that machine.

| p50 / p99, s | All workflows | The `high` tenth |
| --- | --- | --- |
| No priorities | 16.6 / 38.3 | |
| `--set high=0.1` | 16.1 / 39.4 | 10.8 / 23.5 |

Their p99 fell by 39%, and the whole p99 rose by 2.8%. The model had said 40% and 2%.
