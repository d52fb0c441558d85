# Refusing later

**Problem.** A cold cluster at 1,700 a second gave 22,670 answers of 429 over 50 s on separate machines, while each coordinator had two to four idle cores.
A limit began at 100 ms of delay, in the first seconds, at a count of live workflows far below what the rate needs. It then grew by a few percent a second, and all guessing stopped meanwhile, so workflows lived longer.

**Design.** `Leeway` multiplies the delay at which a limit begins and aims: by up to 4 while a quarter of the cores are idle, and by up to 10 while the compilers are busy. Guessing still gives way at 100 ms.
To refuse only on full cores would have left no bound where one thread, a disk or the workers are what is full.

`bench incident --modes speculative --rate 1700` for 40 s, on a new cluster with 600 workers, all on one quiet machine of 32 cores. The base is 7b715578. Each row is one run, and all 68,050 workflows were right. The usual p50 is 8.3 s.

| Variant | 429s | p50 of arrivals from 15, 20, 25 and 30 s | Slowest submission, s |
| --- | --- | --- | --- |
| No leeway | 48,421 | 15.1, 13.8, 12.0, 10.4 | 33.6 |
| **Leeway** | 101 | 11.1, 9.5, 8.7, 8.3 | 2.2 |
| Also workers filled process by process | 0 | 11.0, 9.5, 8.8, 8.5 | 1.9 |
| Also three times the delay before guessing gives way | 0 | 11.0, 9.5, 8.7, 8.3 | 1.6 |
| Also the JVM's own thresholds, and no profiling while the optimiser has a queue. The host was shorter of CPU. | 9,976 | 15.6, 14.7, 13.3, 13.6 | 9.9 |

The third and fourth rows gained nothing in the wait, and are not kept: see the commit "Try filling workers by process, and guessing through a longer delay". From 15 s on, admission let every workflow guess, and the leaders' lag was 10 to 30 ms.
What is left is [the guard's slow start](sooner-start.md): it believes in a server's room only once that server's slowest calls are back.

## What we got wrong

**Leeway for all.** `bench neighbour overload --capacity 1800`, on eight cores, has calls of 300 ms. bdfc175e ended it within 150 s both times, with accepted work at 3.2 and 1.5 times its tools' time. 635f62b0 gave no result in that time, twice.
So leeway now begins at calls of 300 ms, and is whole at 600 ms.

That alone left accepted work at 5.8 times its tools' time, against 6.5 without it. A call's time includes the node's own queues, so an overload made quick calls look slow. With those taken out, on six shared cores at `--capacity 1200`, once each:

| | Accepted work over its tools' time | Ended, over capacity | Growth of the neighbour's p99, s |
| --- | --- | --- | --- |
| bdfc175e | 1.23 | 0.78 | 0.41 |
| Now | 1.27 | 0.90 | 0.48 |

**A limit still ends 2 s after its last refusal,** though clients are told to wait up to 20 s. That is a known issue.

**Compiling passes.** On two full cores it lasts minutes. It now excuses nothing once the overload is 15 s old.

**The workers' delay was that of the median worker,** and [most are idle by design](filling-workers.md). After a power cut at peak, half of 600 workers fell silent under the backlog while the coordinators went on guessing and admitting.
It is now also that of the worker of the median call.

**A growth's copy** gave way at 25 ms of delay, which is usual for a busy node, so it crawled until a small disk was full. It has the same leeway now.
