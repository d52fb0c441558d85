# Filling a few workers first

## The problem

At peak, 600 workers used 37 cores for 22,000 calls a second, or 1.7 ms a call. One busy worker makes a call in a tenth of that ([worker-size.md](worker-size.md)).
Each call went to the less loaded of two random workers, so every one of them stayed too quiet to have its code compiled, or to put two messages in a packet.

## Options

| Option | Verdict |
| --- | --- |
| A fixed number of calls a second for each worker before the next is used | Not built. A worker in a container with a tenth of a core, or 1,024 files, would be given far too much. |
| Widen the set when its workers report that they are busy | Not built. A peak that comes at once would land on three cold workers for the half second until their next heartbeat, and keep them silent for longer than the 1.5 s after which they count as lost. |
| A number of calls for each heartbeat, which starts at 32, at most doubles, and is scaled by the strain that the worker reports | Chosen. A burst spreads widely, and then draws together within a few seconds. |

Each coordinator has an order of its own, so that a busy worker has one busy link, whose messages can be gathered.

## Measured

`bench incident --rate 120 --workers 48 --warmup 100 --measure 40`, on one 8-core machine that did nothing else. That gives each worker about the calls that it has at peak.

| CPU a step, ms | Seed | Workers | Coordinators |
| --- | --- | --- | --- |
| The release | 501 | 1.63 | 2.48 |
| Filling in order, with the quick compiler alone, and a profiler attached | 501 | 1.24 | 2.45 |
| The release | 502 | 1.55 | 2.35 |
| Filling in order, with both compilers | 502 | 0.75 | 2.29 |

Our first try gained little, because `up` gave a crowd of workers only the quick compiler. That had suited quiet workers, and now held back the busy ones, so the flag is gone.
Nine workers took the calls here, at 170 a second each, since every coordinator uses three at least. A higher rate should gain more, and has not been measured.

## A cold peak on too few cores

Six coordinators took 1,700 workflows a second from cold, with 300 worker processes on three 8-core machines. The release needs 37 cores for its workers at that load, so this asks for the gain at once. It failed.

| Build | Result after a minute |
| --- | --- |
| A heartbeat that is 50 ms late means no room | All three machines were full, and every process used 4% or more of a core. Most submissions got 429. |
| Only lateness of 200 ms beyond twice the median counts, and a worker may use half a core | The same, with the calls on somewhat fewer processes. |
| That build, with the 300 workers in 12 processes | No 429. The live workflows were at their usual number after 40 s. |

We take it that each process that gets a few thousand calls compiles the same code again, which fills the machine. That makes the busy workers late, so more are woken. We have not profiled it.
Lateness cannot tell a full machine, where waking another worker does harm, from a small container, where it is the cure. Next we would have an idle worker report no room while its machine is full,
give what is left over to the warm workers only, and start workers from an ahead-of-time cache.

## What it costs

A lost worker that was busy takes more open writes with it. At peak about 2,400 writes are open, which is 4 on each of 600 workers, and would be 100 on each of 24. A lost worker that stood by takes none,
so the doubts for each lost worker are the same on average. That is arithmetic, and not measured.

## One order for all

With an order for each coordinator, three of them kept all six workers busy at 400 workflows a second, and would have kept nine. Now that workers wake for ticks, the size of a worker's batch matters more than that of a link's.
So all coordinators have one order, and a worker takes twice the open calls. Where each coordinator would fill several workers by itself, that thins the links' batches; we did not measure that case.

An eighth of the calls still went to the three cold workers, in one run. We closed three ways in which a busy worker lost its share, without finding out which mattered most:

- One late heartbeat, as after a full collection, counted as strain. Now it takes two in a row.
- Its number of calls followed the last half second. Now what it does not use fades by a tenth at each heartbeat.
- A fourth worker was woken as soon as one of the three was full, and as the least loaded it then got half of the calls.

## A starved machine

On separate machines, one with 55% of its time stolen kept its share while others idled. Strain counted the thread's CPU time, which a starved thread never gets.
Now a worker is also full when its thread has been awake for three quarters of two beats in a row. A wait for a core after a nap counts as awake.
Beside six spinning processes on its core, a worker at 1,000 steps a second reported 0.44 before, and 1.24 after. Without them, both reported 0.4 to 0.5. It has not run on separate machines.

A bound of a half would wake cold workers whenever all share a full machine, which [did harm](#a-cold-peak-on-too-few-cores). The kernel's count of waiting for a core leaves out stolen time.
An order that deals workers out by machine was not built: coordinators with different workers would no longer agree on it, and each worker that joins would shift it.

## What is left

A worker that stands by still beats to every coordinator, for about 0.5% of a core with three of them. That is 3 cores for 600 workers.
