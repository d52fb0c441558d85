# Coming back from a power cut

**Problem.** After all coordinators lost power at peak, the wait took 80 s to recover. The goal is to serve in 8 s, and to be within a tenth of the usual wait in 30 s.

**Method.** Three coordinators, three workers, the tools and `bench incident --modes speculative --rate 150` shared six cores, with 6 shards. After 50 s all coordinators were killed and their marks deleted. They started 2 s later.
Times count from that start. Each row is one run, and the rest of the machine was busy. How much log a replica has at the cut is a matter of chance, and differed between the rows. **It has not been run at peak.**

| Build | All shards answer, s | Arrivals wait within a tenth of the usual, from about | CPU seconds to load and replay the logs |
| --- | --- | --- | --- |
| 7b82ed67 | 16.5 | 30 s | 12 |
| With an ahead-of-time cache | 14.6 | 20 s | 25 |
| 78d86c24 and 52a7774e, without that cache | 11.1 | 20 s | 8 |

## Where the time goes

Nothing waits for a timer. The cores are full of code that is not compiled yet.

| Part, in the first row's first 12 s | CPU seconds, of 72 |
| --- | --- |
| The compilers | 14 |
| Loading and replaying the logs | 12 |
| Refusing clients that ask again | 9 |
| Loading classes until the API listens | 6 |
| Loading the expression library, and rehearsing a leader | 6 |

The metadata group had a leader within 2 s of the last node's listening, in every run. So we did not repeat its 30 s without one. Our guess is the same shortage of CPU: 24 shards had eight times as much log to load, and a vote that is late doubles the next time-out.

## What changed

- **A snapshot is due after 32 MiB or 5,000 entries,** not 64 MiB or 20,000. By an earlier profile that costs about 3 µs a step.
- **Ratis sums each entry with tables,** once as it loads a log and again as it replays it. Its reader makes that object itself, so a class of the same name now stands ahead of it and uses the JDK's CRC32C. It replaced a reflective trick that reached only the writer. We did not time these two changes apart.
- **Coordinators optimise code four times sooner,** on eight cores or more. At 25 workflows a second, two clusters side by side took 4,070 and 3,385 µs a step without the compilers, and 5,040 and 4,563 with them, 100 s after their start.
  But on those six cores the second also guessed half as much, as it had in an earlier run on a starved host. So small machines keep the JVM's thresholds. The third row above had the flag.

## The ahead-of-time cache, which is not in

Trained on 25 s of `incident`, it is 108 MB and takes 15 s more to write. An idle cluster on ten cores was ready in 3.0 and 3.1 s with it, and 4.1 and 4.2 s without. Under load it saved about 8 of the CPU seconds above.
It would need a rehearsal of a whole cluster in each build or install. JDK 25.0.3 also runs a cache's old classes after the jars have changed (JDK-8377932), and can crash on another processor (JDK-8388703).
It is the next thing to try if the run at peak misses.

## At peak, and a first lead

On separate machines at 1,700 a second, bdfc175e's API listened 4 s after the start, and **all shards answered after 14 s**. In a profile on six cores at 200 a second, where it also took 14 s, a node loaded 13,000 classes.
The compilers took three tenths of its CPU, and clients that asked again a sixth. No part was large enough to bring it to 8 s, so nothing was changed for it.

A node that returned alone in that run loaded about 700 more classes as it took its first shard, which stood still for 1.5 s. They are Raft's leader, the shell and the API's routes, which the rehearsal does not reach.
`FirstLeadTest` marks that as open.
