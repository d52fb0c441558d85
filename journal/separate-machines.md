# The third release on separate machines

Nothing of this release had run on more than one machine. On 32 cores the peak barely fits with its tools, and both rehearsals of 1,000 nodes had failed ([cold-peak.md](cold-peak.md)).

**Method.** Virtual machines of 8 cores (AMD EPYC), with TLS on all links but the tools', and `bench incident --modes speculative`. Each row is one run. Waits are p50 / p99, and the usual ones are 8.3 / 17.0 s.
Hosts stole up to 4 cores of a machine. Each machine's traffic goes through a software tunnel, which the nodes' cores leave out. A power cut drops unsynced writes, and we delete the marks.

## Do three coordinators carry the peak, and its faults?

1,700 workflows a second, 6 shards, and 600 workers on three machines, unless a row says otherwise.

| Run | Build | What | Result |
| --- | --- | --- | --- |
| 1 | bdfc175e | From cold | **Missed:** 22,670 429s with cores idle, and about 70 s to come within a tenth. 254,728 were right. |
| 2 | The same | Warm, and one is killed | 8.74 / 17.7 s, and the kill did not show. 253,979 were right. With one down, coordinators took 5.7 cores and workers 3.7, **against a goal of 8**. Their tunnels took 2.3. |
| 3 | The same | With `settle`, a machine of workers loses power, and then all coordinators | Checks found 2,461 writes, and the 113 that were left had not arrived. 254,844 were right. Shards answered after 14 s, and then **the wait collapsed** for 100 s. |
| 4 | The same | Three join, growth to 24 shards, a kill | No storm of links, and 326,670 were right. **The growth was abandoned**, as its copy took 85 s and filled a disk of 8 GiB. |
| 5 | 60bf14b7 | Six coordinators, 240 workers, 4,250 a second | The growth took 6 s. 679,210 were right, but **the wait rose from 3,500 a second**, to 27 s. |
| 6 | The same | One namespace, 240 workers | 8.95 / 18.2 s after 140 s, when run 1 had 8.94 / 18.1. Then all coordinators were killed, and served after 16 s with a profiler on. 390,937 were right. |
| 13 | d9eefeba | New namespaces, and then a power cut of all coordinators | Within a tenth after 25 s, then 8.5 / 17.3 s on 7.3 + 2.6 cores. After the cut, shards answered in **13 s** and the wait was back in **42 s**; the goals are 8 and 30. 221,031 were right. |

In run 3 the backlog was four times the usual workflows, and was guessed on. The eight tool servers ran out of files, and the workers' machines were full. We suspect the kernel's search for ports, but took no profile.
Admission read the median of all workers, most of them idle, and now reads the busy ones. Runs 6 and 13 also had more tool servers, so they do not show that this alone is enough.

Run 5 found the rig's limit. A tunnel is one thread, and drops packets from about 65,000 a second, or sooner when its core is stolen.
Run 6 has a copy of each tool and runbook for each of 16 servers, so it does not show one tool at the whole peak.
A light load of 170 a second had 8.8 / 18.2 s in its second 40 s, with a predictor that was still learning.

## Do 1,000 nodes grow under load, and carry ten times the peak?

Fifty machines, with 24 coordinators and 976 workers. Some tool servers shared the coordinators' machines.

| Run | Build | What | Result |
| --- | --- | --- | --- |
| 7 | 7ae9e969 | 21 join, and 6 shards grow to 96, at 1,700 a second | No storm, and 271,668 were right. **The copy caught up only when the load ended.** Cold nodes passed leaders around as sick, and a submission took 9.3 s. |
| 8 | The same | A ramp to 17,000 a second, in 63 namespaces | **Failed.** Only 4% of one namespace's calls were guessed. Tools' tunnels dropped packets from about 13,000. At 17,000, coordinators took 80 cores, workers 37, and their tunnels 29. Then 750,000 workflows piled up. An eighth counted as mismatches, and we stopped before any report said why. |
| 9 | 354d6583, logging its windows | 24 coordinators of 4 cores, 12 namespaces, a ramp to 3,240 | 9.0 / 20.0 s at the ramp's end, so the window was not at fault. Then it **failed**, with 334,416 mismatches, as we started more generators on a busy machine. The ten that we read were the generator's own time-outs. |
| 10 | bd90fe27 with the change of 414b4afd | As run 7 | **Met.** The copy took 76 s and the seal 1 s. No submission took over 2.7 s, and the only doubts were the tools' own. p50 was 11.3 s at worst, and 8.6 after. 365,500 were right. |
| 11 | The same | A ramp to 12,000 a second, in 48 namespaces | **Failed.** 9.0 / 18.2 s at 5,200 a second. From about 6,000, tools' tunnels dropped packets, and some never recovered. Twelve of 16 generators reported, with 1,848,696 mismatches in 6,024,507. All 120 examples were still running after 180 s. A try at 6,800 could not reach those tools. |

So **17,000 a second is not shown**, and neither a kill at that load nor the capacity from 3 to 24 coordinators was measured. Runs 8 and 11 are no evidence of right answers, since a report does not count late workflows apart from wrong ones.

- **The copy** sent 1 MiB among 15 children, and waited for the slowest. Each may now get that much, up to 4 MiB in all. Run 10 also had the mended sickness and fewer namespaces, so we did not time this change by itself.
- **The predictor** had 48 MiB, which 63 namespaces overflowed. We had blamed the servers' windows, because `stats` named them. Under a rising load, waiting writes do refuse 30 to 55% of the requests for room.
- **The generator** took its own backlog for silent coordinators. Its probes now have a thread of their own. No test shows that.
- **A tool that drops packets stays down.** Each open call keeps trying to connect, and workers held 1.8 million sockets. That is not mended.

We judged run 11's rate by run 8, which hardly guessed and had quieter hosts. A steady 5,000 a second should have come first.

## Does a power cut lose what a client was shown?

The audit alone would miss a lost read, which is simply made again. So `--recheck` also reads each workflow midway and after its end, and nothing that was shown may change.

Run 12 was of d9eefeba, at 850 a second for 220 s, with `settle` and a budget of 1 GiB, so that history expired. Power was cut twice for one coordinator, once for two, four times for all, and twice for a machine of workers.
182,528 workflows were right, and nothing that was shown changed. Checks found 1,213 writes, and the 302 that were left had not arrived.

**The run failed on one more workflow, which was not audited.** It was still running after 180 s, and went in doubt 4 s later. We think that each new leader began its check again.
Its last long poll got a 503 that said that the shard had no leader, when the gauges showed one for every shard. By its code, `LeaderCall` keeps that text from the start of a poll, and gives it if the poll later expires. We did not repeat it.
