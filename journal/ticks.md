# Threads that wake for batches

## The problem

At 400 workflows a second, a step of `incident` switched threads seven times. Leaders, links and workers woke for nearly every event, each time with cold caches.
The same work cost about four times as much at 25 a second as at 400.

## The design

A busy node's threads sleep to the next tick, and then take all that is ready (`Cadence`).

| Question | Answer |
| --- | --- |
| How long is a tick? | A 64th of the harmonic mean of the calls that have just ended, rounded down to a power of two. It is at most 8 ms, and shorter where that gathers enough. So the delay is a bounded share of a call, and quick tools switch it off. |
| When is there none? | Unless a tick would gather more than one call. A quiet cluster waits for nothing. |
| Three kinds of thread would add three waits. | Ticks are counted by the time of day. Workers wake first, then links, then leaders, who rouse the links when they are done. A reply waits half a tick, and its next call leaves one later. Clocks that differ cost up to one more. |
| Large transfers | A network thread sleeps only when no socket is ready. |
| A leader with a long turn | One thread serves all leaders. It calls another after 3 ms, and each tick adds one (`LeaderThreads`). |
| Admission would take the wait for overload. | `Mailbox` leaves one tick out of its lag. |

## Measured

One warm cluster, with the tick switched between windows of 7 s. These are µs a step, from two rounds. The other cores of the machine were overloaded.

| Tick, ms | Leaders | Workers | Links | Together | Switches |
| --- | --- | --- | --- | --- | --- |
| None | 423, 420 | 297, 291 | 94, 100 | 814, 811 | 7.2, 7.5 |
| 4 | 354, 348 | 236, 227 | 72, 69 | 662, 644 | 4.7, 4.5 |
| 8 | 357, 326 | 209, 195 | 58, 55 | 624, 576 | 4.3, 4.1 |
| 16 | 315, 319 | 163, 164 | 45, 45 | 523, 528 | 4.0, 4.0 |

A third window with no tick, as the load was ending, took 755.

## What it costs in waiting

| One audited run each | Result |
| --- | --- |
| `incident` at 400 a second, seed 7, ticks of up to 8 ms | p50 8.286 s, p99 16.744 s |
| The same, up to 16 ms, on a later commit | 8.344 s, 16.753 s. Leaders, workers and links took 461 µs against 475, on a machine that was slower then. |
| `overhead` at 1,200 steps a second, one coordinator: none; 8 ms | A median gap of 6.4 ms; of 15.3 |
| `overhead` at 15,000 steps a second, 8 ms | **A gap of 19.3 ms, and 120 at p99**, for 0.330 ms a step. Release 0.2 had about 7 and 45 to 66, for 0.355, on a quiet machine. |

So the longest tick stays 8 ms. The last row led to a further rule: a tick is no longer than it takes to gather 18 calls, down to 2 ms. We chose that number from these two loads.
With it, and with history files, one run had **a gap of 11.5 ms, and 140 at p99**, for 0.360 ms a step. That is still worse than the release's figures, and over the goal of 100.
The machine's other cores were overloaded, and we ran no control, so we do not know how much of it is the ticks'.

Three runs of `overhead` with `--patience 20` failed their check, one of them with no tick. We kept the messages of one: workflows of the memory probe, which are held for 15 s, were still running. That seed passed with the usual patience.

## The probe of the CPU

`CpuTimer` spun for 10 ms twice a second: 15 µs a step at 400 a second, and 242 at 25. [A shorter probe sees too little](health.md), and the kernel's count of waiting has the same bias towards sleepers.
So it now spins only while its own wake-up is late, a recent wait was long, the node's work is delayed, or the node has been sick. That leaves 17 µs at 25 a second. We did not repeat the runs on starved nodes.

## Not done

| Idea | Why not |
| --- | --- |
| Ticks for the API's loops | Reasoned only. At 400 a second each loop has about one event in 8 ms, so there is nothing to gather. Their probes of lag are now rarer while they keep time. |
| Ticks at 25 a second | Reasoned only. A worker ends a call each 18 ms there. A tick long enough to gather would add about 2% to the wait, and save about an eighth of the CPU. |
| Leaders on the links' threads | A leader that loads its workflows would stop the node's heartbeats. |
