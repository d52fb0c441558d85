# The climb to ten times the peak

## The questions for several machines

One machine of 32 cores carries about 2,000 workflows a second with its rig, and 18 machines [held 4,500](where-the-time-goes.md). These need more:

1. Do 1,000 nodes cost or delay anything at the peak?
2. Does the cluster hold 10,000 workflows a second, and then 17,000? What gives way first, and what does a killed coordinator cost there?
3. At the peak, what does the loss of a region cost, and a loss of power on every coordinator? One machine cannot lose unsynced writes on some nodes alone.

A run at 4,500 left its machines over 40% idle. So 10,000 gets twice its 18 machines, and the third question gets 10.

## Method

`bench incident --modes speculative` through [the rig](scale-rig.md), on virtual machines of 8 cores with TLS, every output read whole. Each row is one run, with new namespaces, so guessing starts cold.
Workers are logical: 14 or 25 share a process. The hosts stole up to half of some machines' time. That makes the waits of those runs upper bounds, and voids them as a test of a 5% goal. Answers are checked all the same.

## 18 coordinators, 54 shards and 1,008 workers on 36 machines (c86d944e)

| Workflows a second; seed | p50 / p99, s | Checked; wrong; late | Retried | Nodes' cores; µs a step | Most stolen from a coordinator |
| --- | --- | --- | --- | --- | --- |
| 1,700; 107101 | 8.67 / 17.38 | 208,067; 0; 0 | 0 | 25; 1,428 | 30% |
| **6,600**, 62,754 open; 107103 | **9.07 / 18.22**, or 1.046 / 1.048 times the first row | 792,645; 0; 0 | 438 | 61; 885 | 45% |
| 8,335, meant to be 10,000; 107102 | **Failed:** 14.4 / 85 at four generators, and 122 / 166 at the fifth | 1,985,629; 0; 251,105, and 14,279 whose history had gone | 3.6 million | 85 | 43% |

**1,000 nodes delay nothing at the peak, and 6,600 a second is the most that has held.** What the failed run showed:

- One of its six generators missed its start. Another had one event loop, fell behind its own pings, closed its connections and never recovered. It has two loops now.
- Three coordinators lost over a third of their time to their hosts, and the others were three quarters busy. Commits slowed, nodes gave shards away and took them back, and guessing was shed. The coordinator that was killed at 215 s was lost in that noise.
- Two costs grow with the cluster. Lessons took 55 µs a step and the guard's mail 39, against 21 for both on three coordinators.
- The busiest machine of workers had four times the load of the idlest. A worker measured its strain by its CPU time, which a starved thread does not get. It now counts its waking time (46df6be9).

## Faults at the peak, on 13 machines

| Run | Answers | Time |
| --- | --- | --- |
| Three regions of 3, 3 and 1 coordinators, 20 and 80 ms apart, with `settle` (f38b8e14, seed 107104). A big region is cut off for 30 s, returns, and later loses power with its workers. | 513,987 checked, none wrong or late, and no write repeated. 175 doubts, none of a write that had taken effect. | Submissions were answered within 3.3 s of the cut and of the loss. Some were then refused for up to 20 s, as overload. **The waits are void:** p50 was 12 s before any fault, with 55% stolen from a machine of workers. |
| Three coordinators all lose power (f38b8e14, seed 107105) | **Failed.** None started again, for [an empty certificate](bugs/certificates-not-synced.md). | |
| The same with synced certificates, and 12 shards (538322fe, seed 107106) | 459,411 checked, none wrong or late | Serves 14 to 19 s after the restart; goal 8. The usual wait is back after 90 s; goal 30. |
| Then one of the three is killed | The same run | 8.57 / 17.42 s on two, with guessing in full. They took 5.8 cores, and the workers about 4.5; goal 8 in all. |
| Then 4,000 a second on those two, about 1.3 times what they carry with no guesses (seed 107107) | 260,535 checked, none wrong; 1,402 not done within 60 s | No change of leader. Accepted work took about 20 s at p50, or 2.3 times the usual; goal 1.25. With guesses shed, its reads alone take 10.4 s, and not 6.2. |

After the loss of power, 4 s went on starting the process, 5 to 8 s on replaying logs and electing, and 5 s or more on loading open workflows. Then the leaders were cold, and each carried 15,000 to 27,000 workflows.

## The second climb

The first left two questions: does 10,000 hold with a mended generator, leaner nodes and room for stolen time, and then 17,000? A coordinator held 370 a second, so 10,000 gets 28 of them, with 14 machines of workers and 8 of load. 17,000 gets 46, 22 and 13, and only if 10,000 holds.

Both ran on e4bf3083, without the ahead-of-time caches, with a ramp of 50 s and 140 s discarded. One coordinator was killed in each.

| | 10,000 a second | 17,000 a second |
| --- | --- | --- |
| Coordinators; shards; workers; machines | 28; 56; 980; 50 | 46; 92; 960; 84 |
| Seed; seconds measured | 107108; 100 | 107109; 600 |
| Open workflows | 92,317 | 161,239 |
| Checked; wrong; late | 2,151,708; 0; 0 | 12,158,126; 0; 0 |
| In doubt, each after a reply that its tool lost | 2,693 | 14,760 |
| p50 / p99, s | 8.87 / 17.69 | 9.11 / 18.33 |
| Times the first climb's 1,700, which had another build and other machines | 1.023 / 1.018 | **1.051 / 1.055** |
| Worst p99 of 10 s around the kill, s | 17.96 | 18.94 |
| Requests retried; of those, 429s | 3,175; 0 | 4,052; 255 |
| Nodes' cores; µs a step | 85; 811 | 146; 820 |
| Of those µs: leaders; workers; lessons; the guard's mail | 204; 209; 57; 34 | 212; 201; 59; 42 |
| Most stolen from a coordinator | 31% | 29% |

**17,000 holds, and misses the wait's 5% by half a point.** Coordinators were half idle. A workflow made 13.2 calls, against 13.5 at 10,000, so a few guesses were shed, and commits before writes took 0.39 s against 0.25 at 1,700.
From cold, the wait took 120 s to come within a tenth of the usual. Lessons cost no less than in the first climb, so the trim of gossip shows no gain at this size.

## The questions that were left

Each needs machines of its own, since one machine cannot hold the load, its rig and seven or more coordinators without starving them.

1. At the peak, what do three regions, the loss of one, and backups to a bucket add to the wait? The first run's machines were starved. It gets 16 machines, with more for the workers.
2. How does capacity grow from 3 coordinators to 24? They get 2 cores each, as [before](earlier-figures.md#capacity), so that the rig stays small.
3. Is 17,000 a second within 5% of a light load on the same cluster and build? The earlier reference was another's. It runs on the release's last code, as does a loss of power.

### Regions and backups

[A region's loss first ended in a collapse](far-followers.md), which is mended. Backups ran on the first of those clusters, with no delay between its regions (7b6b7031, seeds 150113 and 150114), to SeaweedFS on a machine of its own. All 1,197,756 workflows were right.

| Arrivals | p50 / p99, s |
| --- | --- |
| Three minutes with backups off | 8.55 / 17.21 |
| The minute of the first backup | 8.50 / 17.15 |
| Four minutes between two | 8.54 / 17.22 |
| The minute of the second | 8.57 / 17.42 |

Each took about a minute and uploaded all of its 6.8 GiB. At that rate the history turns over in under five minutes, so nothing could be reused.

### Capacity

`parallel` mode on a34be510, with two shards to a coordinator, seeds from 151036, and 35 s measured after 30. The two clusters ran side by side, with 100 and 800 workers. No workflow was wrong.

| Workflows a second for each three coordinators | 100 | 400 | 500 | 600 | 700 | 800 |
| --- | --- | --- | --- | --- | --- | --- |
| 3 coordinators: p50 / p99, s | 12.9 / 24.3 | Cold: 14.1 / 26.6 | 12.9 / 25.0 | 13.0 / 25.0 | 15.9 / 27.8 | 15.6 / 28.5 |
| 24 coordinators | 12.9 / 24.8 | 13.6 / 25.6 | 15.1 / 54.0 | 15.9 / 57.8 | | |

So 3 hold 600 a second, and 24 hold 3,200 but not 4,000: **between 67% and 83% of linear, against a goal of 90%.** At 4,000, six of the 24 were from 6% to 31% idle, and a few refused work. The others' counters were too large to fetch.
The small cluster's patience of 40 s was too short, so up to 17 workflows in a run were late. The large one's first run was cold, and failed with 7,460 late. Two more missed their start.

### 17,000 a second again: void

The same 84 machines' worth ran 455ce3b4, trained, with seeds from 154070. The hosts took up to 55% of a coordinator's time, and 61% of a generator's. About 280,000 workflows were open instead of 160,000, and some nodes refused work.
That cannot answer a question about 5%, so we ended it after 330 s. By then 4,897,825 workflows had been checked, and none was wrong. No light load was run, so [the second climb](#the-second-climb) stays the only figure.

### A loss of power, on the last code

d7cfb497, trained, at the peak on three coordinators with 12 shards, with seeds 155006 and 155007. The hosts took 13% to 22% of the coordinators' time, so the times are upper bounds.
All 839,994 workflows were right, no write repeated, and none stayed in doubt. **The run failed all the same: 198 were not done within 120 s.**

| What | Measured | Goal |
| --- | --- | --- |
| From the restart until most shards had a leader | 19 s. The slowest submission of the 10 s before the loss took 40 s. | 8 s |
| Until the usual wait | About 180 s, with a second coordinator's loss at 160 s | 30 s |
| With one of three down, and guessing in full | 8.55 / 17.1 s, on 6.5 cores of coordinators and 4.1 of workers | 8 cores |

The first node to be ready took nine of the twelve shards, cold, with 27,000 workflows. Nothing paces such a backlog yet.
