# The size of a worker

Peak wants 600 workers at about 32 calls a second each. The overhead test wants three at thousands
each. One set of JVM flags had to serve both.

**Method.** `WorkerCost` (in the worker module's tests) drives one worker process over a real link.
Reads come singly, take 1 s and return 200 bytes. CPU is for the second half of the run, and includes
the JIT. Memory is the anonymous part of the resident set at the end. Each figure is one run, on 32
cores shared with other work (load average 50 to 67), so small differences mean nothing.

| 60 s runs | 32 calls/s: MiB; µs a call | 3,000 calls/s: MiB; µs a call |
| --- | --- | --- |
| Serial collector, `-Xms8m -Xmx1g` | 86; 2,323 | 473; 72 |
| G1 | 105; 2,271 | 402; 61 |
| Parallel | 108; 2,708 | 474; 53 |
| Serial and `HeapKeeper` | 89; 2,615 | the harness failed |
| **The same, and native trimming (chosen)** | 80; 2,031 | 206; 62 |
| Chosen, and an AOT cache at a fixed address | 77; 2,917 | 167; 59 |
| **Chosen, with C1 only (`CROWD_FLAGS`)** | 57; 1,031 | 191; 97 |

With no flags at all, 30 s runs took 125 and 980 MiB. Idle CPU with one link was 0.1 to 0.4% of a core
throughout.

## The heap that was never collected

3,000 open calls seemed to cost 70 KB each, and our guess was Netty's buffers. That was wrong: a
histogram showed about 20 MB live in an old generation of 151 MiB. The GC log of a 60 s run has 1,012
young collections and no full one. The serial collector grew the old generation instead of collecting
it, and a quiet worker would presumably get there too, only later.

A low `-Xmx` would stop that, but leaves no room for a burst of 4 MiB outputs (not tried). G1 costs a
quiet worker 20 MiB more. So `HeapKeeper` asks for a collection when the heap has tripled. The price is
pauses: at 3,000 calls a second on that crowded machine there were three in the first 30 s, of 156 to
511 ms. That is inside the second of slack that heartbeats have, but it will show in a p99. A few very
busy workers may do better on G1; its pauses were not measured.

## A young generation that stayed small

The serial collector resizes its young generation only in a full collection, and `HeapKeeper` rests long after each. So a worker whose load had risen kept an eden of 28 MiB for 40 s, and promoted every open call.
That cost 45 to 60 µs a step. Afterwards its size was an accident of how far the old generation had grown.

| Option | The collector, µs a step: from 15 to 60 s; later | Verdict |
| --- | --- | --- |
| As it was | 32 to 57; 6 to 11, and in other runs 17 to 32 | |
| `-XX:NewRatio=1` | 29 to 37; 6 to 18 | No |
| A fixed 512 MiB | 7 to 20; 4 to 10 | No. Every quiet worker would come to fill it. |
| Grow it once it takes 3% of the time, with no bound but the heap's | | No. In an overload, one pause took 0.7 s, and the heap 2 GB. With a bound (`01bdc4ef`) it settled at 9 to 15. |
| Aim at 0.5% of the time, up to 256 MiB and six times what is live | 7 to 24; 7 to 8 | Chosen, as `YoungRoom`. It sets the share of the old generation that a full collection leaves free. |

A quiet worker's flags stay the JVM's own. A busy one's young generation is now about 200 MiB, which some runs reached before by accident.

## The compiler

A quiet worker spends more on C2 than C2 saves, at least in its first minute: C1 alone halves its CPU
and saves 23 MiB. A busy one pays 56% more per call without C2. Raising C2's thresholds tenfold gave
little (1,979 against 2,229 µs, 30 s runs). So C2 stays on, and C1 alone is for crowds.

An AOT cache, trained on the rehearsal below, saved 13 MiB with C1 alone (44 against 57, 30 s runs) and
about half of the start-up time. It must be rebuilt for each class path and JDK, and the memory gain
needs a fixed address. It is not used.

## The first call

A new worker added 527 ms to its first call, loading Jackson and Netty's HTTP codec. Spread over a
dozen workers, that would fall on most steps of a new cluster's first workflows. A worker now rehearses
one read and one write against itself before it dials. The first call then adds 18 to 83 ms, and the
worker links about 0.5 s later. Our first measurement showed little gain, because it counted the
harness's own cold start.
