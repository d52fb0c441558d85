# What to refuse, past capacity

This is the first design. [One controller](one-controller.md) has replaced it.

On separate machines, 1.3 to 1.5 times the capacity made accepted work 1.4 to 1.9 times slower ([scale](scale.md)). The throttle does better than the
ceiling that it replaced. [A later round](#the-queue-in-front-of-the-api) ended the collapses and shortened the tail, but **past capacity, accepted work
and a storm's neighbours are still 1.2 to 1.8 times slower** than their tools.

**Method.** Three coordinators pinned to the same two virtual cores; workers, tools and load on others. A throwaway open-loop generator, with no oracle, ran
12 chained steps of 0.4 to 1.2 s, two of them writes, with 6 KB replies, in `parallel` mode. A refused client kept to `Retry-After`, and gave up
after 20 s. *Slowdown* is the time from the accepted submission to the end, over the tools' own time. A calm cluster gives 1.03.

## Four designs

One warm cluster switched between them. It carried about 300 a second. The machine had a load average of 130 to 250 from other work, and each cell is one
run of 25 s, so small differences mean nothing. The 600 came straight after the 300.

| Design | `Retry-After` | At 300 a second: ended; slowdown p50 / p99 | At 600 | 429s a second at 600 |
| --- | --- | --- | --- | --- |
| A. A ceiling on live workflows, from the leaders' lag | 1 s | 266; 1.31 / 1.60 | 288; 1.72 / 2.70 | 2,164 |
| B. The same, counting slow commits (`a4d6c8c`) | 1 s | 292; 1.22 / 1.45 | 200; 1.65 / 3.36 | 2,916 |
| C. A ceiling that moves in proportion to the delay | Spread | 279; 1.18 / 1.31 | 308; 1.38 / 1.86 | 853 |
| D. A rate that moves in proportion to the delay (`9c1c4a9`) | 1 s | 267; 1.30 / 1.70 | **92**; 1.27 / 2.53 | 5,349 |
| D | Spread (`cdd726b`) | 291; 1.23 / 1.40 | 326; 1.18 / 1.48 | 805 |

We had guessed that watching commits would be enough. B shows that it is not. The surprise was the refusals: a tighter door refuses more, the refused
come back each second, and answering them took two thirds of the capacity. So they are now given turns, up to 10 s ahead. In these runs the generator did that for the server.
A client that ignores `Retry-After` still has that effect.

C and D are close, and C was only an experiment's switch. We took D by reasoning: a ceiling blames the namespace with the most live workflows,
which may be one whose workflows wait for people and cost nothing.

## A step from nothing to 900 a second

From 15 to 45 s after it, with spread retries, p50 slowdown was 2.77 for A, 2.60 for B and 1.76 for D. C gave 1.36, but began with a ceiling left from the run before.
D's readings showed two faults.

- Delay is a late signal. A node held 3,050 workflows, three times what it could run, before the door shut. So a surge is now held at half the delay, and to the long average.
- The rate decayed to its floor while that backlog drained, and took 20 s to climb back. The long average now remembers it.

Aiming at 100 ms held a cold cluster to about 100 a second, so the aim is 150 ms. These three changes have tests on a model, and were not measured apart.

## The result

From a cold start on the busy machine, with a second namespace at 15 a second:

| Offered a second, in turn | Ended | Slowdown p50 / p99 | The small namespace: refused; p50 |
| --- | --- | --- | --- |
| 150, the first minute | 39 | 2.10 / 5.78 | 1%; 2.02 |
| 250 | 177 | 1.37 / 2.00 | 0%; 1.32 |
| 375 | 179 | 1.29 / 1.82 | 0%; 1.28 |
| 750 | 202 | 1.49 / 2.04 | 0%; 1.36 |

At 750, 1,474 requests also failed and were sent again, at a load average over 300; we did not record how. The old design ran beside it on two other cores and
collapsed in the first minute. With the cores swapped, the new one did, so that comparison is void.

Then old (`5e7e59c`) and new ran alternately on a machine of their own, five clusters at a time. Each had 50 s at 200 a second from cold, which it could not carry, and was measured from
30 to 65 s after the next step. Two runs each; a first pair ran out of time.

| Offered a second | Old: ended | Slowdown p50 | New: ended | Slowdown p50 | p99, both |
| --- | --- | --- | --- | --- | --- |
| 400 | 21, 140 | 8.2, 4.6 | 221, 191 | 2.3, 1.9 | 10-12 |
| 600 | 32, 54 | 5.7, 5.4 | 197, 140 | 3.3, 2.1 | 10-11 |
| 1,200 | 21, 30 | 6.5, 6.4 | 88, 104 | 4.6, 4.3 | 11-12 |

The new one ends more and sooner, but both let in far more than a cold node could run, and the tail is that backlog. We did not find why the throttle was so late
there. Its readings come from the pulse, which slows with the node, and it does not see the queue in front of the API.

## Neighbours

A namespace at 30 a second, in the same runs of the new design:

| | Slowdown p50 / p99 | Refused |
| --- | --- | --- |
| Alone | 1.13 / 1.30, 1.07 / 1.17 | 0% |
| With 100 more a second that hang in one of its tools, about 3,000 in all | 1.05 / 1.11, 1.05 / 1.11 | 0% |
| Another namespace then offers 1,200 a second, which also saturated the generator | **4.0 / 6.3, 3.2 / 6.2** | 1-2%; old 1-14% |

A hung tool costs the others nothing. A storm's neighbour is let in, but it shares the leaders' queues, so it is **as slow as the storm's accepted work**.
Giving it priority there was not tried.

## A cold cluster

It refuses because it really is slow. After 150 s on the two full cores, a coordinator's optimising compiler had had 12 s of CPU. No door mends that.

## The queue in front of the API

**Method.** As above, with TLS everywhere and a new cluster for each run. Workers, tools and a new throwaway generator shared two other cores. A neighbour
offered 15 a second on its own connections. Each coordinator had its own scheduling group (`setsid`). Slowdown counts from sending the try that was
accepted, so it includes the wait in the socket. The machine's load average was up to 240, from work on other cores.

### What the profile showed

We expected a late throttle and dear refusals. But at 600 a second from cold, the leaders' lag was about 0.1 s and the commits' 0.2 s, while **the API's
event loop ran up to 13 s behind**. It had a tenth of its node's CPU. Each of 24 shards always had a round in flight, and a full machine
shares its cores out by the thread. Netty also reads up to a megabyte from a connection before it turns to the next, and writes no forwarded answer meanwhile.

Sending submissions on to their leader was only 8% of that loop's time. Most of the rest was HTTP/2 and TLS. In a collapse, handshakes were a quarter.
There was one loop only because these nodes are small: the number was half the cores, up to four.

### Tried

One run each, two at a time. Runs with the same settings differ by as much as several of these rows do. The switches are in `7b11b70`; the last three rows came after it.

| From cold, 600 a second for 35 to 40 s | Storm: taken a second; slowdown p50 / p99 | Neighbour |
| --- | --- | --- |
| As before | 109; 1.72 / 3.11 | 1.62 / 3.15 |
| Leaders rest after a round that queued | 121; 1.33 / 2.21 | 1.31 / 2.15 |
| Also: the loop's lag counts as delay, refusals are repeated locally, `Retry-After` to 30 s, 4 KiB a connection a turn | 96; **2.13 / 3.80** | 1.23 / 1.58 |
| Also: two loops, and the listener pauses while they lag | 79; 1.71 / 2.99 | 1.30 / 1.81 |
| Four loops | 90; 1.48 / 2.86 | 1.28 / 1.70 |
| Four loops, and no bound on a turn | 90; 1.34 / 2.32 | 1.23 / 1.65 |
| Four loops and 4 KiB; resting only under strain, and not counted as delay | 92; 1.54 / 2.90 | 1.29 / 1.72 |
| The same, with the throttle aiming at 80 ms | 63; 1.84 / 3.13 | 1.42 / 2.03 |

The last of those began slower too, before the aim could matter. It showed no gain, so the aim stays at 150 ms.

The impatient clients below use HTTP/2, drop a connection after 1.25 s of unanswered pings, send everything again, and never give up. All rows have the rest and local refusals.

| They offer 1,200 a second for 45 s | Ended a second | Failed requests a second | Neighbour |
| --- | --- | --- | --- |
| One loop, 4 KiB a turn | 47 | 8,813 | 1.27 / 1.62 |
| Two loops, and the listener pauses | 104 | 3,862 | 1.21 / 1.60 |
| The same, with lag not counted as delay | 100 | 3,683 | 1.22 / 1.49 |
| Four loops | 93 | 1,583 | 1.17 / 1.43 |
| Four, and no bound on a turn | 46 | 2,498 | 1.49 / 2.36 |
| Four, and 16 KiB (`078ea45`) | 89 | 875 | 1.19 / 1.58 |
| No pause, but new connections enter four at a time, the newest first | 83 | 2,399 | 1.25 / 1.67 |
| The same, one at a time | 107 | 374 | 1.19 / 1.59 |

- **The pause lost** to clients that open a connection for each try. The kernel's queue is served in order, and its oldest have hung up: 6 of 3,000 were ever
  taken. Newest first took 1,029 four at a time and 717 one at a time, so we kept four. A first try at this load was void, as it saturated the generator.
- **Resting always** also helped a cold cluster under light load, from 1.22 to 1.11. But it would triple the commit time on an uneven disk, and counting the
  rest as delay could then keep the door shut for good. That is reasoning, and was not run.
- **`Retry-After` stops at 20 s**, since the Java client gives up at once when told 30. After a storm, a node can now be idle while refused clients still wait.
- Counting the lag showed no gain by itself, and local refusals and the longer `Retry-After` were never measured apart.
- A slow start, a bound on uncommitted submissions, and priority inside the leaders were not tried. The throttle's rules are unchanged.

### Old against new

`23de4c1` and `9fd9ea3`, side by side, with the cores swapped after each of three runs. The new one was built just before its last rebase. Slowdown is p50 / p99. A workflow that had not
ended 12 to 15 s after the measured time counts with its age then, which flatters the old one most.

| Load | | Ended a second | Storm's slowdown | Neighbour's | Neighbour refused |
| --- | --- | --- | --- | --- | --- |
| 600 a second from cold, 35 s | Old | 73, 81, 44 | 1.45-2.21 / 2.72-4.08 | 1.45-1.92 / 2.81-4.42 | 1-18% |
| | New | 78, 76, 53 | 1.40-1.70 / 1.90-2.87 | 1.26-1.37 / 1.62-1.88 | 0% |
| 40 s at 100, then 35 s at 1,200 | Old | 140, 133, 127 | 1.72-1.79 / 3.34-3.53 | 1.64-1.79 / 2.64-3.42 | 0-3% |
| | New | 166, 164, 137 | 1.29-1.56 / 1.82-2.13 | 1.28-1.44 / 1.74-1.98 | 0% |
| 20 s at 50, then 35 s at 1,200, impatient: about 40,000 clients | Old | **11, 10, 10** | 5.2 / 6.8, and none taken in one run | 2.08-2.29 / 3.36-3.89 | 1-24% |
| | New | **116, 78, 59** | 1.32-1.79 / 1.87-3.52 | 1.24-1.37 / 1.48-1.89 | 0% |
| 3,000 clients with a TLS connection a try and 1.25 s of patience, 40 s | Old | None of them was answered | | 2.75-2.87 / 4.35-4.62 | 0% |
| | New | 566, 557 and 515 were taken | | 1.20-1.23 / 1.50-1.64 | 0% |

- In the next 15 s of the impatient storm, the old clusters ended 11 to 14 a second, and the new ones 103 to 269.
- In the first two loads, a client that is told to wait 20 s gives up, so the new one sees fewer tries by each. It still answered more 429s a second.
  In the third cold run it took fewer workflows than the old one, 77 a second against 103.
- In the last load, the clients' own process was saturated, and most tries still timed out. A handshake costs what it did.
- The neighbour's 3 to 4 times of the earlier rig did not recur with patient clients, even on the old build. That rig's generator was saturated.
- With the new build on 8 shared cores, `demo` was 2.1 times as fast as serial. `bench incident --rate 100` and `bench storm --rate 30`, each with `--warmup 20 --measure 30`,
  retried no request. Nothing here was run on separate machines.
