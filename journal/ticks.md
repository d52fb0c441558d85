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

## The second pass

| Change | Evidence | Verdict |
| --- | --- | --- |
| The thread that serves the leaders sleeps to the next tick itself. Another takes over if it is stuck. | The timer's thread had taken 6 to 8 µs a step. | Kept |
| A commit is served at once. | By arithmetic, 4 or 5 ms less for each write and answer. Not measured alone. | Kept |
| One thread reads a commit's answers, and link threads with no busy link do not tick. | Not measured alone. They matter on nodes with many cores. | Kept |
| A busy namespace's answers wait to be read together, on the branch `tried/gathered-answers` | With one setting on each node, the API took 106 µs a step with no wait, 90 with up to 24 ms and 72 with up to 48. In alternating windows of a later build, 48 ms saved only about 15. | No. The waits have no time to spare. |
| All shards cut their batches at one moment | No change in four windows, beside the leaders' own time | No |

### Ticks of 16 ms

At 576860d6, `incident` at 400 a second waited 0.6% less than the release, so there was time to spend. A 64th of the harmonic mean had kept its tick at 8 ms.
A chain waits for the sum of its calls, so there a tick is a hundredth of their plain mean, at most a 32nd of the harmonic one, and at most 16 ms. It must gather two calls, and gathers at most 18 for each second that a call takes.
We chose these numbers with `incident` and `overhead` in view. By arithmetic the latter's tick is no longer than before; it did not run again.

| Seed 8201, one run each | p50, s | p99, s | CPU a step, µs: all; workers |
| --- | --- | --- | --- |
| 467f7b0b, on 16 quiet cores | 8.327 | 16.94 | 1,619; 331 |
| 576860d6, beside it | 8.278 | 16.83 | 612; 154 |
| With 16 ms, on 10 cores of another, busy machine | 8.294 | 16.77 | 561; 131 |

In alternating windows, leaders, workers and links together took 435, 364 and 409 µs with 8 ms, and 358, 307 and **408** with 16. Against the threads that do not tick, that is 8% less, or about 30 µs.
At 25 a second, which has no ticks, 576860d6 took 3,950 µs against the release's 6,446, and its workers 716 against 1,460.

They were taken after a second comparison, with 7ae9e969 and the same with these ticks side by side, on 8 or 10 cores each. All had `--warmup 80 --measure 25`, and none a mismatch.

| Workload; seed | CPU a step, µs: 8 ms; 16 ms | p50, s | p99, s |
| --- | --- | --- | --- |
| `incident` at 400; 7511, on a host that was short of CPU | 704; 668 | 8.454; 8.405 | 17.45; 17.33 |
| The same; 7513 | 582; 556 | 8.311; 8.327 | 16.94; **17.22** |
| `triage-tls` at 150; 7512 | 1,102; 1,011 | 8.651; 8.528 | 17.56; 17.30 |

The median gap grew by 9 ms on `incident`, and by 18 on `triage-tls`.

## Not done

| Idea | Why not |
| --- | --- |
| Ticks for the API's loops | Reasoned only. At 400 a second each loop has about one event in 8 ms, so there is nothing to gather. Their probes of lag are now rarer while they keep time. |
| Ticks at 25 a second | Reasoned only. A worker ends a call each 18 ms there. A tick long enough to gather would add about 2% to the wait, and save about an eighth of the CPU. |
| Leaders on the links' threads | A leader that loads its workflows would stop the node's heartbeats. |
