# One admission controller

[The first design](admission.md) had grown a dozen parts. At three times capacity, accepted work still took 1.6 to 2 times its tools' time, and a repeat of an accepted submission could get 429.
One controller now replaces them. **It holds far better than the release under overload, but misses the goals of 1.15 and 90%, and is not shown to be better than the release from cold or after a failover.**

## What to limit

Three designs are in `c73b6fc3`, behind a property. Each had 30 s at 450 workflows a second, once, in the order below, on one cluster. Its three coordinators shared two cores of a busy machine, and used only the quick compiler so that capacity would not drift.
A throwaway generator with no oracle ran 12 steps of 150 to 350 ms, and did not retry. The ranges are those of 5 s windows. The machine was overloaded, so they show only how each design behaves.

| Limit on | Most workflows open | Slowdown, p50 | Ended a second |
| --- | --- | --- | --- |
| Live workflows | 322 | 1.17 to 1.38 | 47 to 73 |
| Nothing: refuse whenever the delay is over the aim | 588 | 1.28 to 1.49 | 79 to 148 |
| Recent starts, which is a rate | 1,129 | 1.06 to 2.03 | 52 to 235 |

We kept live workflows. Each ending makes room for one start, so it was the steadiest. It also ended the fewest, since its aim was then too low for that machine. Recent starts remain as a cap on the count, so that workflows which wait for people do not count.

Every submission now goes to its leader, which alone knows whether it is a repeat. The API's lobby stays, since it orders connections and not workflows.

## What we learned

- **On a small machine, rounds of replication are the load.** The delay hardly followed what was admitted. With leaders lingering 80, 128 and 200 ms, that rig ended about 40, 77 and 100 to 140 a second, at a slowdown near 1.2 each time.
  So larger batches are the first remedy, and are scaled to the CPU that the node gets (`cba0f922`). That replaces the leaders' rest.
- **One aim does not suit all runbooks.** At 18 ms, a cold cluster refused `incident` for 80 s. The aim is now a share of the namespace's call time (`e1d7ca0d`).
- **Delay is a late signal.** A workflow's cost comes after its start. One run admitted 3,400 workflows on a node that could hold 1,000, and the mean slowdown was 2.67. A surge is now believed at a lower delay (`1414dd41`).
  Believing a single reading refused ramps that were well within capacity, so it takes two.
- **A failover looks like a surge.** It brings a backlog of clients and stalls of a second or two, on which limits began and all guessing stopped. So no limit begins for a while after one.

## Results

These are from virtual machines of 8 cores, with builds from the last hour of tuning. None was run three times.

`bench neighbour`, with each cluster and its generator on four cores:

| Load | | Release | Now |
| --- | --- | --- | --- |
| `expressions` | The neighbour's p99 grows by; its refusals | 20.8 s; 86 | 0.18 s; 0 |
| `overload`, at three times 909 a second | Accepted work's time over its tools' | 48 | 1.27, 1.37 |
| | Ended, over capacity | 0.04 | 0.80, 0.76 |
| | p99 of a refusal | 21 s | 0.30 s, 0.45 s |
| | The neighbour's p99 grows by | 38 s | 0.57 s, 0.79 s |

In the release's `overload`, the tool server also ran out of files. The generator shares the cores, so its 2,700 requests a second are taken from the capacity.

`bench incident` from cold, on three pairs of a coordinator and a worker, with two cores for each pair. Later, one pair was frozen for 35 s. The figures are for 10 s of arrivals.

| | Release | Now |
| --- | --- | --- |
| 200 a second: p50 is within 10% of its usual 8.3 s from | 30 s | 60 s; not by 70 s in a short run |
| 280 a second: the same | 50 s | 50 s, 50 s; 30 s with the last build |
| 200 a second: the worst p99 around the freeze, over the calm one | 1.18 | 1.22 |
| 280 a second: the same | 1.24 | 1.27, and 2.0 on another machine; 1.30 with the last build |

The last build is the only one with the rule for failovers. Its worst window was the arrivals just before the freeze, and the later ones were at most 1.18.
That rule should not affect a cold start, so its 30 s may be a quieter machine.

A cold node spends its CPU on compiling, which no controller mends. But refusing makes it worse for the first clients, who are told to wait, and stops all guessing meanwhile.

## What to try next

The delay leaves out the network's threads and the tool's own queue. The time between sending a read and handling its reply, less the worker's own figure, would cover them in one reading.
A namespace could also remember its last limit, and so meet the next surge at once.
