# Three regions

**Problem.** With 80 ms between three regions, a workflow of six reads and two writes waited eight round trips longer. Two calls in three went to another region's worker.

| Option | Verdict |
| --- | --- |
| Prefer the leader's own `zone` | Reasoned only. It needs every node labelled. And the zones of one region would each fill workers of their own, which costs CPU and gains a millisecond. |
| Time each worker, and put those 20 ms farther than the nearest last | Chosen (50f705c3) |

A busy worker also answers late, and to take that for distance would spread calls over cold workers just when CPU is short. So a time counts only if five of the last six agree within a quarter. One quick answer lowers it.

The reviewers' script, with a coordinator and a worker in each region, ran once at 50 workflows a second on six cores:

| Round trip | Wait p50 / p99 | Submission | Workflow of one step |
| --- | --- | --- | --- |
| 0 | 2.46 / 3.86 s | 6 ms | 10 ms |
| 80 ms | 2.75 / 4.25 s | 187 ms | 359 ms |

That is 3.6 round trips at p50 and 4.9 at p99, against a goal of 5. All 3,364 workflows were right. The last two columns did not improve: they are commits, and the way from the node that was asked to the leader.
An earlier run on overloaded cores had 58 elections, and is void.

At first, retries stayed in the region too. A second reader saw that a step would then fail whenever that region had no way to its tool. Now half of them go to another. No run has shown either.
