# Whether the speed work made anything worse

## Neighbours

`forkline bench neighbour LOAD --launcher BUILD/bin/forkline`, with one generator's code. 467f7b0b and 1bc13c79 ran side by side, on 8 cores each of a 32-core AMD EPYC machine that ran two more such clusters. One run each.
A cell is the growth of the neighbour's p99, in seconds, against a goal of 0.5. Every other goal was met in all of them.

| Load | 467f7b0b | 1bc13c79 |
| --- | --- | --- |
| `waiting`, on a host that was short of CPU | 0.48 | 0.44 |
| `expressions`, likewise | 0.11 | 0.02 |
| `big-reads` | 0.48 | 0.42 |
| `shared-doubt` | 0.04 | 0.01 |
| `too-wide` | 0.29 | 0.42 |
| `wide-reads` | **0.64** | 0.29 |
| `wide-writes` | 0.02 | 0.00 |
| `slow-readers` | 0.28 | 0.17 |

Only `too-wide` was worse, so it ran three more times, alternately, on 8 cores of a busy machine. ead43d26 had 0.41, **0.61 and 0.70**, and 467f7b0b 0.42, **0.50 and 0.73**. We see no difference, and both miss the goal there.

`overload` outlasted our limit of 260 s on 8 cores, with both builds. It then ran once with each, side by side on 4 cores each of the busy machine. Both failed, with no wrong answer. Each is offered three times the capacity that its own search found.

| `overload` | Goal | 467f7b0b | ead43d26 |
| --- | --- | --- | --- |
| Capacity found, workflows a second | | 191 | 1,137 |
| Growth of the neighbour's p99, s | 0.5 | **0.93** | **0.53** |
| Accepted work's time over its tools' | 1.15 | 1.14 | **1.75** |
| Ended, over capacity | 0.9 | 1.00 | **0.84** |

So accepted work waits longer than it did, under six times the load. We did not find out why.

## The interfaces

Medians of the later half of 4 to 300 tries, in ms, from one HTTP/1.1 client on a new `forkline up` cluster with an instant tool. The builds ran side by side, twice: on 8 cores each with 1bc13c79, and on 5 cores each of another machine with 354d6583.

| What | 467f7b0b | Now |
| --- | --- | --- |
| Submit | 16; 12 | 12; 12 |
| Submit 200 KB | 44; 30 | 34; 24 |
| Get | 7; 6 | 6; 6 |
| Get 2 MB in 200 steps | 71; 40 | 45; 27 |
| Get 2,000 steps | 25; 16 | 12; 9 |
| Events | 8; 4 | 6; 4 |
| Events of 2 MB | 140; 62 | 89; 53 |
| List 50 | 32; 39 | 13; 14 |
| List 400 | 32; 39 | 13; 17 |
| Run 200 reads of 10 KB | 323; 382 | 325; **426** |
| Run 2,000 independent reads | 504; 459 | 353; 346 |
| Run a chain of 2,000 reads | 4,249; 2,423 | 3,719; **3,019** |
| `forkline list` | 769; 490 | 629; 434 |
| `forkline get` | 740; 461 | 631; 386 |
| `forkline get --json`, 2 MB | 1,102; 792 | 974; 689 |

The long chain is no quicker, and a command only about a seventh. Those are still [the two worst gaps](command-start.md).
