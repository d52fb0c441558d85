# Guessing only into room that a server has shown

The first release gave a tool every guess until it had found a limit, and it found limits by tool name. On one server of 20 slots that was far worse
than not guessing: with fifty namespaces the median wait was 39.8 s against 5.1 s, a write's 503 left workflows in doubt, and a rush missed its deadline.
[The limit finder](finding-limits.md) had grown a rule for each failed seed. This replaces it.

## How it was judged

The workloads were fixed first (`e3ee02f`): `forkline lab sweep` draws a small server for each seed, and runs it from cold with guesses and in `parallel` mode.
Seeds 1 to 100 were used for tuning. The table gives one run of those for each design, with three coordinators. "Saved" is the mean share of the wait that guessing saves.

| Design | Runs with p50 over 1.05 times `parallel`'s; worst | p99 over 1.3; worst | Runs with more failures | Saved | `chain`, `incident`: p50 gain |
| --- | --- | --- | --- | --- | --- |
| The old finder, with a slow start for each tool (`309797d`) | 17; 79.6 | 40; 23.4 | 6 | -79% | 1.93, 2.23 |
| A congestion window for each server (`1b65ef8`, `-Dcwnd=1`) | 5; 2.95 | 7; 3.78 | 0 | 13% | 1.75, 2.13 |
| A fitted bend for each server (`1b65ef8`) | 2; 1.09 | 6; 2.40 | 0 | 20% | 1.93, 2.23 |
| The same, with the changes below and late hedges (`cb7c154`) | 0; 1.03 | 4; 1.44 | 0 | 20% | |

The slow start alone was not enough, because fifty tools each started slowly at one server, and its window never came down again.

The congestion window grew by a quarter for each round of answers in their usual time, and shrank by a fifth for a slow round. It had the same rule for failures as the bend, and we did not tune
its target delay. It needs a usual time, which it can only learn by stopping guesses now and then. That cost 9% on `chain`, and at a server that was already full it learned the queue as usual.
The fit needs no such time: it asks only whether latency follows load.

On 500 new seeds (10001 on, `28a0cdc`) the median was within 1.05 times in 496 runs. **The goals for the tail and for doubts were missed**: p99 was over 1.3 times in 15 runs, and 18 runs had more doubts than `parallel`.
Eleven of the 15 are servers that drop calls, where a handful of lost calls is enough to move a p99. Most of the 18 are bursts, which meet guesses that cannot be taken back. We have no figure for how often chance alone gives such a difference.

## The bend

Every possible size is fitted to the replies, and the smallest that they do not refute is used. Samples enter in the order in which calls were sent, or a rising load would show its quick calls first.
The research note's third rule, a cap from replies that overtake older calls, was not built: where calls all take the same time none overtakes another, so it would close a roomy server.

| What went wrong | What we tried | Kept |
| --- | --- | --- |
| A server that shrank from 220 to 160 stayed at 221. At one steady load, a queue looks like the usual time. | Lowering the window for two rounds in eight. | Yes. The size then settled at 154 to 167. |
| A server that became twice as slow got no guesses for minutes, since it looked like one long queue. | Comparing each call only with the last 5 rounds, and not 60. Guesses were back in 40 s. But 4 of 40 servers that share a processor were then harmed, one 3.9 times; with 15 rounds, 2; with 60, none. | No. Instead the comparison starts afresh after 15 rounds of unbroken overload, and no size is refuted beyond a bound. |
| A cold, saturated server of 27 slots was sized at 204, and its median wait was 1.8 times `parallel`'s. | Load is counted with errors, so latency is seen to rise less than in step with it. A slope of 1 then fits best with its bend in the middle of the data. Slopes of 1, 0.7 and 0.5 harmed 4, 0 and 1 runs, and saved 20%, 20% and 19%. | 0.7 |

The price is that a busy server which has simply become slower gets its guesses back late. The old finder took a minute; this takes from two to about fifteen. We chose the side on which real work is safe.
A second weakness is left: callers who hold the load exactly constant give no evidence but noise, so after minutes the size can drift up to that load, and guesses then add a tenth to it.

## The brim

`incident` fails 0.4% of its calls at any load, so one failure cannot close the window. Each failure is scored by how rare failures usually are, and each call that is sent counts against.
A call that is three standard deviations late counts as failed, which finds a server that drops calls long before any time-out.

At first every failure also taught the usual share. A server that dropped one call in nine then made that normal, and lost 567 calls in 90 s. With only the unexplained failures counted, and a lower bar for "full", it lost 38.
Later a healthy path got no hedge on a test server whose other paths failed on purpose. So a path that fails over and over no longer speaks for its server, and one that has answered at twice the brim is let past it.

The lab has no pauses, and hid a fault. On real processes that were short of CPU, `chain` waited 7.5 s against the release's 5.3 s. We suspect that a pause made many quick calls overdue at once, and set a brim
for up to an hour. A brim is now taken back when its overdue calls are answered. On a quiet machine the waits were then 5.44 s and 5.27 s, in one run. The run that was short of CPU has not been repeated, so the cause is unproven.

The old finder also let confirmed calls wait for 10 s after a chance 429. That went with it: a burst of confirmed calls at a nearly full tool now gets about 250 429s in the test that allowed 180, and they are retried.

## Writes

A write that waits for guesses to leave was tried in two forms. On `overflow`, from cold, it prevented what it was meant to: no doubt in 120 runs, against three without it.
Making it wait whenever any guess was open at a server known to be full was worse than not waiting: 703 doubts against 611, where `parallel` had 628, over 50 runs that included hopeless loads.
The likely cause is that the writes then left together. So a write waits only while guesses are what keeps the load above any that has been answered.

## Sharing the window

The leader of the shard that a server's name hashes to keeps its fit, and answers each node's report. An idle server costs nothing, and a tool that declares nothing no longer has leases at all.
A guess needs a view that is under half a second old, so the first on an idle node starts 25 ms late. A stale view would have been free, but on a large cluster every view of a small server is stale.
Until every node is upgraded, each keeps a window for its own calls alone.

An operator's limit for a server reuses a tool's leases and log entries under a reserved name. A call takes its tool's place first. In the other order, one tool that waits for tokens could hold the whole server.

## Tokens that paid for nothing

Two tests of `max_rate` failed on a starved machine. A write that was paused after its permit, a call that reached its worker late, and a node that lost its shards each burned tokens, which at one in 1,000 s never came back.
They are now returned, less what has flowed in since: a bucket that has refilled and been spent must not get its old token as well. We found these causes by reading, and reproduced each in virtual time.
