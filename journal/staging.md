# Staging a pool's calls

## The problem

An order got its deadline, and only then queued for a pool's line and worker. And each waiting call proved by a message of its own that it was alive, which took the line from the calls.
Earlier fixes had each moved a threshold. They left [GY2](bugs/GY2.md), [GZ2](bugs/GZ2.md), [GW4](bugs/GW4.md), [GY3](bugs/GY3.md) and a part of [XP7](bugs/XP7.md).

The aim: while the line moves bytes, no step fails unsent, no write goes in doubt, no payload crosses twice, and no write waits for the line after its leader's last look.

## The design

| Part | What it does | Ends |
| --- | --- | --- |
| `WriteStage`, `StagedWrites` | A write takes its permit, and its arguments cross with no deadline and no intent. The worker says `Ready`. The intent is then logged, and `GoWrite` is the old release without its payload. | XP7, and writes that expired on the line |
| `StagedRead`, `StagedReads` | A limited read has a deadline as before. If that has passed when it has its connection or command, it keeps the place and asks for another. Its token stays in the bucket until the worker says that it has left. | GY2, GZ2 |
| `OwedReports` | A link loses nothing while it lasts, so the gateway knows which calls are open. It answers inquiries, renews leases and repeats `Ready` and `ReadOverdue` in the worker's place, on the cluster's own network. | GW1, GW4 |
| `SentReports` | A worker queues each report once for a link, and repeats it unasked only 10 s after it has left. | GY3 |

The write's protocol is unchanged, and so is its model: what is staged is no attempt, and a release that finds no arguments is one that came too late.
A gateway only ever says "open", which can delay a verdict and cannot change one.

## Options

Only the chosen design was built. The others were judged on paper.

| Option | Why not |
| --- | --- |
| Stage first, and take the permit at `Ready` | The worker's bounded queue would then stand before the gate's, and undo its order by priority and age. Reads would hold connections and commands while they wait for tokens. With the permit first, the limit itself bounds what is staged. |
| Ask for every limited read | A round trip for each, where nearly all come in time. |
| Let a late read expire, but keep its arguments for the retry | The retry joins the end of the gate's queue, so a worker might have to keep a whole sweep. |
| Stage in the relay, after the intent | The leader would not change. But each slow write would be logged twice, a cancel would have to wait for it, and a lost leader and site would put it in doubt. |
| Reports as one numbered stream to each coordinator | It must also cover changes of leader and growths, which move a report's addressee. The leaders' timers already cover every loss past the gateway. They only had to stop using the line. |
| Give a late read a new token, and hold none | It would wait at the gate with a command's place in hand. |

## Runs

Three coordinators and one pool's worker, as processes on four cores, through a proxy that paces each direction. Each was run once, beside other such runs.

| At 512 kbit/s, unless said | 0.3 (4cd04b30) | Staged | The line needs |
| --- | --- | --- | --- |
| 1,000 reads of 2.8 kB, `max_rate: 200` | 37 made after 300 s and 19 MB | 50 s, 3.0 MB | 44 s |
| 2,000 writes with replies of 530 bytes | after 300 s, 1,322 made and no workflow complete, with doubts | 24 s, no doubt | 17 s |
| The same with 6,000 | | 66 s | 50 s |
| 100 jobs with results of 30 kB | 103 s, 6.4 MB | 49 s, 3.0 MB | 47 s |
| 8,000 jobs with results of 600 bytes | | 97 s, each made once | 75 s |
| 250 pages of 3 kB, all cancelled after 2 s | no cancel final at once; one page came 0.56 s after its cancel's answer | 180 and 179 final at once, in two runs. None and 4 pages that were already released came after their cancel's answer, by 0.39 s at most. | |
| One write of 300 kB at 32 kbit/s | | 76 s | 75 s |
| 1,000 writes, with the link cut after 12 s | | 38 s, no doubt or repeat | 31 s |
| 4,000 reads of 10 s, `max_rate: 200`, a worker of 64 MiB, a fast line | 1,107 and 1,583 failed, in [GZ2](bugs/GZ2.md) | 133 s, none failed | |

## What it costs

The p50 of a step to an instant tool, in milliseconds. Two runs of each build, in turn; the new one has the release's other changes too.

| Step | 0.3, loopback | Staged | 0.3, round trip of 50 ms | Staged |
| --- | --- | --- | --- | --- |
| A pool's read | 3.2, 2.4 | 2.7, 3.3 | 55.0, 55.7 | 55.1, 56.2 |
| With `max_rate` | 3.3, 2.6 | 2.9, 3.6 | 54.3, 55.1 | 55.2, 56.5 |
| With `max_concurrency` | 3.2, 2.8 | 3.5, 3.9 | 54.9, 55.8 | 55.4, 57.6 |
| A pool's write | 11.3, 10.8 | 11.6, 11.4 | 108.8, 112.7 | 112.0, 113.0 |
| A read by the cluster's own worker | 2.9, 2.6 | 2.8, 3.1 | | |
| A write by it | 9.7, 9.4 | 9.7, 9.7 | | |

- **A small burst is slower.** A token is held for a round trip. At `max_rate: 50` and 50 ms, 400 reads took 7.2 s either way with the default burst. With `max_burst: 1`, 100 took 7.8 s against 2.7 s. To spend the token at once would let late reads leave in a bunch, past the limit.
- **A worker of 0.4 needs a gateway of 0.4 on a slow line.** Its own lists of waiting results are gone. Against a cluster of 0.3, GW1's 4,000 reads had not ended after 300 s.
- **A worker of 0.3 keeps the old path**, in `UnstagedCalls`: the probe, the polled last look, and the charge for an order that no deadline gets across. It ran the cases of GW1, GW3 and XP7 as before, and GY1's read failed after 179 s.

## What the first version missed

A job was still renewed over the line every 2 s, and an overdue read was reported every second. By arithmetic, 6,000 jobs or 2,000 overdue reads would fill 512 kbit/s. Both moved to the gateway before any run showed it.
