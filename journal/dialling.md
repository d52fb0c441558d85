# A bound on dialling

**Problem.** When a tool's network dropped packets, every open call kept dialling it, and the kernel repeated each dial. In [one run](separate-machines.md) workers held 1.8 million sockets, and the tool never came back.

| Option | Verdict |
| --- | --- |
| A fixed number of unanswered dials for each server | Reasoned only. 32 would allow a server 100 ms away only 320 connections a second, and a number that suits it would bound nothing among 600 workers. |
| Fail calls at once while a server is silent | Reasoned only. A short loss would then spend their retries, and delay a page by a whole pause. |
| 32, and one more for each dial that was answered within the last second (`Dials`) | Chosen. A server that answers doubles its share with each round trip. |

The kernel repeats a dial ever less often, so the 32 could miss a server's return for seconds. One more therefore leaves every 250 ms, and writes go first. A call that has waited 10 s for its turn fails unsent, as it did when its own dial took that long.

## Measured

`bench incident` on seven machines, with 600 workers. The two builds differed only in this, and each ran once.

| | Without | With |
| --- | --- | --- |
| **700 a second, and the tools are cut off from the workers for 20 s** | | |
| Most unanswered dials, on all workers | 4,485, and rising | 524, and level |
| Workers' cores in the 5 s after it | 7.8 | 5.0 |
| Doubts beyond the replies that tools lost by design | 92 | 63 |
| p50 of the arrivals in the three 10 s after it, s | 20.0, 19.1, 18.6 | 19.5, 18.8, 18.6 |
| **1,700 a second, and the relays are paused for 20 s** | | |
| Most unanswered dials, on the busiest machine | 4,495 | 753 |
| p50 of the arrivals in the three 10 s after it, s | 18.0, 12.9, 9.5 | **20.4, 16.8, 12.5** |

In the last run with the bound, one coordinator lost two cores to its host, against under one in the other. So that row neither shows a cost nor rules one out.
At these rates the tools came back without the bound too. **That it saves a tool at ten times the rate is not shown.**
