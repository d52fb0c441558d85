# Storms of links

**Problem.** With 24 coordinators, 976 workers and TLS on [one full machine](cold-peak.md#1000-nodes-on-one-machine), workers made 22,000 links, and writes went in doubt.
By reading we found a loop. Handshakes ran on the threads that carry the beats. Late beats moved leaders and stranded workers. Both made workers dial, and five seconds later they closed those links again.

| Change | Passed over, by reasoning |
| --- | --- |
| A process does its handshakes' cryptography on a quarter of its cores, newest first, and drops that of closed connections. | A cap on a process's open dials: a paused coordinator accepts connections, and would hold every place for 10 s. |
| Each dial of the last three minutes keeps all of a worker's links 5 s longer. | A fixed minute, which is about when an idle link has cost as much as a handshake. One change of leader needs no such stay, and the simulator would seldom see a visit end. |
| A worker gives up no handshake halfway, and no link while it hears nobody. | |
| A stranded worker still tries nine more homes at once, but the rest only one every 2.5 s. | Never trying the rest: a partition may leave only one of those in reach. |

The last has a price. Among 24 coordinators, a worker that reaches none of its first twelve now takes up to 33 s to find another, not 8, and its open writes can go in doubt meanwhile.

## Measured

Three coordinators grew to 12 and to 48 shards, with 384 workers, TLS and 130 workflows a second, all on ten cores. One was then killed. Each row is one run, and every workflow was right.
The second also has the first form of the [rule for leases](passing-shards-on.md), and the changes were not measured apart.

| Build | Links by the end of the growth | By the end of the run | Doubts for no lost reply | Slowest submission, s | 429s |
| --- | --- | --- | --- | --- | --- |
| bdfc175e | 4,573 | 8,787 | 9 | 11.2 | 1 |
| fc4d833a | 4,886 | 6,944 | 0 | 17.8 | 948 |

**That shows little.** The old build had no real storm at this size, and its kill met more load, since its growth ended sooner. On separate machines neither build had one: the old with six coordinators, and the new with 24.
So the answer to the question for several machines is that a storm needs full cores. We did not repeat the run of 1,000 nodes on one machine.

A change of leader still costs the heir a handshake with most of its predecessor's workers, about 100 at the largest size. So fewer changes of leader were the larger remedy.

## What else grows

Found by reading, and left as it is.

| With | What |
| --- | --- |
| Coordinators times tool servers | Up to ten reports a second for each pair, and more after failures. One thread of one node learns from all the calls to a server. |
| A coordinator's links, squared | It sorts its workers anew whenever one comes or goes. |
| Shards squared | The greetings after a growth: 9,120 for 96. |
| Calls to an unreachable tool | Each keeps one attempt to connect, for up to 10 s. A fixed bound would slow wide reads at distant tools. |
