# What to refuse, past capacity

On separate machines, 1.3 to 1.5 times the capacity made accepted work 1.4 to 1.9 times slower ([scale](scale.md)). The throttle does better than the
ceiling that it replaced, but **accepted work still does not stay fast on a cold or deeply overloaded node**.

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
