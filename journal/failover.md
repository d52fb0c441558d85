# Finding the dead, and taking back the living

## Silence is counted, not timed

A node that wakes from its own pause finds every time-out expired, and would give up all its workers at once. So silence is counted in
pulses, and a pulse first waits for each network thread to have a turn. A paused or overloaded node counts slowly. We did not build the timed version.

Requests do not wait for that verdict. Each node announces the terms that it leads, and a higher term moves every open request to the new leader.

## Measured

3 coordinators and 4 workers under `bench chain --share 0.1`. A probe submitted about 45 workflows a second through a surviving node, with no
retries of its own. 32 cores, with a load average of 34 to 104 from other work. No probe failed.

| Fault | Slowest submission, in each trial |
| --- | --- |
| None | 166, 65 ms |
| `kill -9` | 1,052, 640, 865, 886, 729 ms |
| SIGSTOP for 7 s | 1,133, 753 ms |
| SIGTERM | 111, 91 ms |

## The return hurt more than the death

We had expected the election to be the worst moment. But a restarted node got its 8 shards back within a second, with nothing loaded or compiled.
It now compiles the catalog's runbooks before it calls itself fit, and each other node gives it one busy shard every 1.5 s. We made both changes at once.

| After a killed node's return | p99, in each trial | Slowest |
| --- | --- | --- |
| All shards at once (`9826952`) | 1,846, 472 ms | 3,261, 1,022 ms |
| Warmed up (`9c93b26`) | 164, 215, 191 ms | 1,078, 428, 333 ms |

The second row's windows were 4 s longer, which flatters its p99 and not its slowest.

## A rolling restart at half load

At peak, a [rolling restart](scale.md#11-faults-in-that-hour) still refused 1.2% of submissions. We reproduced it on one busy machine: 3 coordinators, each pinned to
2 cores and about 45% busy, and two more cores for the workers, the tools and `bench incident --rate 300`. After 55 s each got SIGTERM in turn, as soon as the one before was ready.

CPU by thread showed why. A node spent about 10 s catching up, with its cores full and only a tenth of them for the compiler. It then called itself ready, so
the next node stopped, and it got six or more shards within 3 s. Its leaders lagged by 0.7 s, once. That was enough: the throttle of a new process has seen almost no
workflows, so it went on refusing for 20 s, with CPU to spare.

Now the receiver sets the pace (`7d56fdd`). It asks for one busy shard at a time, while it uses under 70% of its cores, and is ready when it carries them all.
Pacing by the givers cannot do that: among six coordinators, a node's four shards may be with four others.

| Run alternately, seeds 11 to 13 | Old, `23de4c1` | New |
| --- | --- | --- |
| 429s from the first stop on | 10,048, 10,394, 10,013 | 0, 0, 0 |
| Submissions taken in that time | 22,798, 22,953, 22,599 | 37,031, 36,232, 36,066 |
| p99 of the worst 15 s; it is 17 s at rest | 32.8, 26.9, 33.5 s | 18.6, 18.9, 17.8 s |
| From a node's start until it is ready | 12 to 17 s | 27 to 34 s |
| The whole restart | 54, 54, 53 s | 92, 97, 94 s |

The new runs were longer, to cover the slower restart. No run had a mismatch. The 429s count a client's repeats, and leave out the first minute, when all
three were cold at once: two of the new runs had 6,717 and 914 then. The limits of 70%, 5 s and 45 s were the first that we tried. We did not run the pacing without the later readiness:
that run was lost to a wrong script.

One more run at `371fe94`, which has the later changes to admission, had no 429 in 33,113 submissions. It was stopped before its audit. A node counted one 400 that the client
did not report. Two connections broke during that run, so we take it for a body that was cut off.

**A node that stops still answered its open long polls with 503.** We had taken those for leader changes, but a poll follows its leader, and no node that kept running gave one.
An early 200 would break the promise of `wait`, and waiting for the polls would hold up each stop for as long as the longest. So we left it, until [later](health.md#stopping).

We also trained an ahead-of-time cache of 95 MB (`-XX:AOTCacheOutput`) under this load, and gave it to the old build. That run is void: the machine's load rose to 99, and the two nodes
that had not restarted refused work too. So its gain is unknown. It would need a training run under load for each release and JDK.

## Ratis's timer looks once a time-out

A follower sleeps for 0.5 to 0.75 s, and then sees whether its leader has been silent that long. So the slowest of a node's shards waited for two sleeps.
A shorter time-out would have meant more heartbeats, and elections in a GC pause; we did not build that. Instead, when a whole node has missed two beats, its shards' followers
ask for pre-votes in turn (`fcdfb47`). A voter still wants 0.5 s of silence. A new leader also asks the workers before it loads its shard (`347378d`), which we did not measure apart.

3 coordinators and 6 workers on 8 cores, with 200 workflows a second of [this kind](admission.md), and about 2,000 live. Old and new ran alternately, twice each.

| | Old, `5e7e59c` | New |
| --- | --- | --- |
| `kill -9`: until the last of its 8 shards answers, ms | 1,108, 1,716 | 759, 718 |
| SIGSTOP: the same | 1,415, 1,134, 1,071, 917 | 889, 639, 942, 657 |
| `kill -9`: p99 wait beyond the tools' own, of its workflows; and of all just before | 2,863; 4,561. 2,603; 1,455 | 1,796; 562. 1,284; 537 |
| The second SIGSTOP: the same | 1,720; 1,339. 1,397; 1,666 | 938; 374. 1,472; 1,036 |
| Elections after a pause of 0.4 s, or in 20 s of load | 0 | 0 |
| Writes in doubt | 0 | 0 |

The clusters were still warming up, which disturbs the waits. The shards were a ninth of their size at peak.
On two starved cores, with a load average of 500, a cold cluster of the new build reached terms of 5 to 10 in two minutes, and an old one 1 to 6. They had
different cores, so that proves nothing; but a node that is silent for 0.5 to 1 s now always loses its shards, where it sometimes kept them.

## The client's share

| One trial each, on an idle cluster | Before | After |
| --- | --- | --- |
| `forkline get`, whose first address is paused; and with none paused | 11.0 s; 1.7 s | 1.7 s; 1.0 s |
| A long poll on a coordinator whose two peers are paused, until its 503 | 5.1 to 6.1 s | 1.1 s |

A shorter time-out would break long polls. So the client asks `/healthz` while it waits, and leaves only if another node answers and this one does not.

## Lost workers

In the four runs above, 1,079 reads on a killed worker began again within 0.27 s, and 1,124 on a paused one within 1.71 s.

An earlier run had 2 of 1,393 over 2 s. Killing four workers under `bench incident --trace` gave 1 of 665, at 4.5 s. That read was on a *live* worker: its tool answered 503, and it was retried.
The same count, taken at moments with no kill, found two such. So we take the earlier two for ordinary retries, though their trace is gone.

## Growing and shrinking

One run on a busy machine, at 50 workflows a second. All 9,952 completed, and no write was sent twice or put in doubt.

| Change | Until balanced | p99 wait beyond the tools' own | Requests to send again |
| --- | --- | --- | --- |
| None, but cold | | 1.9 s | 0 |
| Two workers drained and restarted | | 1.1 s | 0 |
| Each of 3 coordinators restarted | 58 s | 2.4 s | 955 at the node that was stopping, and 27 429s |
| From 3 to 5 | 52 s | 1.4 s | 0 |
| One removed, and stopped | 22 s | 0.3 s | 152 at that node |
| The founder killed, and removed | 9 s | 0.9 s | 172 at that node |

Most are long polls, which a stopping node answers with 503. No request to any other node failed.
