# How much a far follower can take

**Problem.** At the peak, a cluster of three regions lost one and never recovered. It held 240,000 open workflows instead of 15,000, and half of all arrivals were late, while every machine had idle cores.
No answer was wrong. An earlier run of the same fault had starved machines, and we had put its slowness down to them.

**How we knew.** On the slowest coordinator, open writes grew by 700 a second while its shards logged four records a second each. Two walls met:

1. A leader sent each follower one record of 512 KiB, and waited for the answer. With a region lost, every commit needs the witness, 80 ms away. That allows a shard about 4 MB a second, and at the peak each of 12 shards needs about 3.5. So nothing was left to work off the failover's backlog.
2. Admission watched how long a commit takes. A batch has a bound, so that time has one too. A log that was minutes behind looked like one that was just full, and the controller held its aim while the queue grew.

Our first guess was the rig, whose relays had run out of files. They had, but only for 6 s of an earlier fault.

## Options

| Option | Verdict |
| --- | --- |
| Several requests in flight to a follower | Reasoned only. Recovery's rules rest on one request at a time, and a batch waits for the one before it anyway. |
| Always 4 MiB a request | Reasoned only. A follower hears nothing while a request is on the wire, so a line under 8 MB a second would start elections. |
| **As much as the line carried in two heartbeats' time**, from 512 KiB to 4 MiB, and [less on a heap under 4 GiB](bugs/catching-up-fills-a-small-heap.md) | Chosen: `AppendSize`. An entry's first part also waits for the rest, so a batch takes one round trip. No message changed. |
| More shards | It only moves the wall, and a cluster cannot grow while a region is lost. |
| Count the queue for the log as the node's delay | Reasoned only. One namespace's large values would stop the others' guesses. |
| **Count it as its namespace's delay** | Chosen. The controller already takes such a wait from the side threads. |

## At the peak

`bench incident --modes speculative --settle` at 1,700 a second through [the rig](scale-rig.md), after `forkline train`. Machines of 8 cores: 3, 3 and 1 of coordinators, 20 and 80 ms apart, with 12 shards; 3 and 3 of workers, 600 in all; and 2 of load. Each column is one run.

| p50 / p99 wait, s | Before (7b6b7031, seeds 150213 and 150214) | After (a34be510, seeds 150313 and 150314) |
| --- | --- | --- |
| The same machines with no delay | 8.54 / 17.24 | Not run |
| Three regions | 8.55 / 17.2 | 8.61 / 17.2 |
| A big region is cut off for 30 s: the worst p50; back to the usual after the cut ends | 15.2; 60 s | 13.9; 30 s. Some submissions got 429, and took up to 21 s. |
| It loses power with its workers: the slowest submission | Over 120 s | 3.9 s |
| Arrivals from 20 s after that | **Over 120, until the load ended** | 9.2 / 17.8, and then 9.0 / 17.7 |
| The rebuild | Not half done after 90 s | Done in 2 minutes, with a p50 of up to 9.8 |
| One more coordinator loses power | It came before the rebuild had ended, and stopped four shards. | The slowest submission took 4.5 s. |
| Checked; wrong; late; in doubt | 1,350,728; 0; **659,471**; 6 unread | 1,402,802; 0; 0; 51, none of a write that had arrived |

The two runs had different hosts, and the first had only two relays to a machine.

## Each change by itself

Three coordinators of 8 cores, 80 ms apart, with 3 shards and 600 workflows a second in `parallel` mode, for 110 s from cold (d7cfb497 with one class changed, seed 153001). One run each.

| Build | Most open workflows; 7,800 would be usual | p50 / p99, s |
| --- | --- | --- |
| Neither | 38,600, and still rising by 500 a second | 75 / 102, with 20,902 of 57,067 late |
| Only the backlog counts as delay | 26,600, and level for the last 30 s | We stopped its tools before the report was written. |
| Only the larger requests | 9,200, and then 8,300 | 13.6 / 25.7, with none late or retried |

So the larger requests are the cure. Counting the backlog bounds the queue, but late, and at three times the usual count.
