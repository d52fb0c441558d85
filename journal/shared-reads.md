# What shared reads gain

[The design](sharing-design.md) has its own page. Here every read tool has `share_for: 10s`, unless a row says otherwise. Every workflow was checked against the serial run, with no mismatch.

**Method.** `forkline bench NAME --modes MODE --set share_for=10 --share 0.02 --warmup 90 --measure 120 --seed N`, on three coordinators and four workers. They shared a virtual machine of 8 cores with the
tools, the load and one or two other runs, whose bursts came at other times. **That is 2% of peak, where the goals say a tenth**: a storm at a tenth does not fit that machine. Each storm run holds one measured burst.
Rows marked † had submissions refused and repeated, mostly as the first speculative run on a cold cluster, and their waits include that. Serial waits and calls come from the lab's oracle, so multiples of serial's calls are good to about 0.02.

## Storms

Times shorter than `parallel` with no sharing, on the same seed. The goal was 1.45 at p50 and 1.35 at p99 for 0.65 of serial's calls, and 1.5 in the half minutes that hold a burst.

| Workload, seed | Mode | p50 / p99, s | Times shorter | Bursts' p50, s | Times shorter | Calls |
| --- | --- | --- | --- | --- | --- | --- |
| `storm-moment`, 9101 | `parallel`, no sharing | 18.9 / 38.7 | | 25.1 | | 0.97 |
| | `speculative` † | 12.4 / 28.0 | 1.52 / 1.38 | 19.1 | **1.31** | 0.50 |
| | `parallel` | 14.2 / 29.0 | 1.33 / 1.33 | 20.0 | 1.25 | 0.43 |
| | `speculative`, no read that decides a `scale` shared | 12.2 / 32.8 | 1.55 / 1.18 | 19.4 | 1.30 | 0.71 |
| `storm-moment`, 9102 | `parallel`, no sharing | 18.1 / 40.7 | | 24.4 | | 0.97 |
| | `speculative` | 11.5 / 26.5 | 1.57 / 1.54 | 18.4 | **1.33** | 0.52 |
| `storm-moment`, 9103 | `parallel`, no sharing | 19.3 / 43.6 | | 25.6 | | 0.97 |
| | `speculative` | 11.9 / 32.6 | 1.62 / **1.34** | 18.4 | **1.39** | 0.50 |
| `storm-wide`, 9101 | `parallel`, no sharing | 18.8 / 39.2 | | 24.8 | | 0.97 |
| | `parallel` | 14.4 / 29.9 | 1.30 / 1.31 | 20.8 | 1.19 | 0.46 |
| | `speculative` † | 12.6 / 28.9 | 1.50 / 1.36 | 19.5 | 1.27 | 0.56 |
| | `speculative`, no read that decides a `scale` shared | 13.1 / 35.8 | 1.44 / 1.09 | 20.3 | 1.22 | 0.73 |

**The goal for bursts is missed.** Once reads are shared, a burst waits at the write tools: every alert files a ticket, five times as fast as usual, at a tool with twice the usual room. In the lab, with
every read's median cut to 0.3 s, the bursts' p50 fell only from 18.0 s to 15.5 s, against `parallel`'s 24.5 s. So 1.5 needs reads that take almost no time, or fewer writes.

At a full tenth of peak we have one lab run, of `18ce84de` with seed 1 and the workload's own windows. It gave 1.59 at p50, **1.29 at p99** and 1.35 in bursts, for 0.36 of the calls. `parallel` with sharing gave 1.39, 1.26 and 1.27.

## Calm days

`incident-moment`, in times shorter than serial. The goal was 2.7 and 2.1 for 0.8 of the calls, at a tenth of peak. The gain grows with traffic, since more workflows ask the same within 10 s.

| Share of peak, seed | Mode | p50 / p99, s | Times shorter | Calls |
| --- | --- | --- | --- | --- |
| 10%, 9103, alone on its machine | `speculative` † | 5.3 / 15.6 | 3.43 / 2.16 | 0.52 |
| 2%, 9101 | `speculative` | 6.6 / 17.0 | 2.74 / 1.96 | 0.69 |
| | `parallel` | 8.7 / 21.9 | 2.07 / 1.53 | 0.58 |
| | `speculative`, no read that decides a `scale` shared | 7.0 / 16.4 | 2.56 / 2.05 | 0.89 |

## Within each coordinator, or across the cluster

Real processes as above, one run each and on two different machines, and the lab at 2% of peak with `--set warmup=120 --set measure=240`. A cell is p50 / p99 in seconds, and then calls as a multiple of serial's.

| Workload, coordinators, seed | Within each (`14b84f15`'s wiring) | Across the cluster |
| --- | --- | --- |
| Real: `storm-moment`, 3, 9101 † | 12.0 / 27.4, 0.60 | 12.4 / 28.0, 0.50 |
| Real: `incident-moment`, 3, 9101 | 7.1 / 16.7, 0.83 | 6.6 / 17.0, 0.69 |
| Lab: `storm-moment`, 3, 9101 | 12.1 / 28.9, 0.61 | 11.6 / 27.1, 0.50 |
| Lab: `incident-moment`, 3, 9101 | 7.0 / 16.1, 0.83 | 6.4 / 16.1, 0.69 |
| Lab: `incident-moment`, 12, 9102 | 7.6 / 16.8, 1.00 | 6.3 / 16.1, 0.69 |

With three coordinators the simpler design gets most of the gain, and in the real storm it was no slower. But it makes a fifth more calls. It also loses more with each coordinator that is added, and the other does not, so we kept sharing across the cluster.

## Thirty alerts on a real Prometheus

`bin/test -pl e2e -am -Dtest=PrometheusStorm -Dseed=9101` runs `upstream-outage` for thirty alerts over eight services. The server takes ten queries at once, each delayed by a median of 1.5 s. The variants took turns, three times, on 4 cores.
The goal was 1.8 times shorter than `parallel` with no sharing.

| Shared | Mode | Median wait, s | Times shorter | Queries |
| --- | --- | --- | --- | --- |
| Nothing | `parallel` | 17.0, 17.2, 17.4 | | 146 |
| Nothing | `speculative` | 16.0, 17.4, 15.5 | 0.99 to 1.12 | 146 |
| As shipped: all but the reading that decides the silence | `parallel` | 6.7, 8.3, 8.2 | 2.07 to 2.53 | 54 |
| The same | `speculative` | 8.6, 8.9, 7.7 | 1.94 to 2.25 | 54 to 57 |
| Every query | `parallel` | 6.7, 8.7, 7.2 | 1.99 to 2.54 | 29 |
| Every query | `speculative` | 4.8, 5.5, 5.7 | 3.04 to 3.54 | 29 to 31 |

As shipped, guessing adds nothing to sharing, and was slower in two rounds of three. The thirty unshared readings keep the server full.

## Runs that were void

Three storms at once on 4 cores, and then on 8, left too little CPU. Three later runs filled an 8 GiB disk, at which the cluster refused new workflows, as it should. All were discarded.
