# No queue after 429s

## The problem

Up to 0.3, many 429s made the gate hold confirmed calls back at a tool that declares no limit. Only a call can show whether the tool would take it, so every order of that queue starved somebody.
[TC7](bugs/TC7.md), [UC5](bugs/UC5.md), [XR5](bugs/XR5.md) and [GX2](bugs/GX2.md) each added a way out, and a page could still reach its deadline unsent.

## The design

The queue is gone (ff275128), with its rotations and resting places. A confirmed call waits only at a declared limit. A 429 still shuts out extra calls.

## What back-off wins back

`forkline lab small --parallel --coordinators 3`, with `server.full=throttles`, `measure=100` and `bursts={at: 20, every: 1000, lasts: 10, factor: 4}`, in virtual time.
Each cell is the p50/p99 in seconds and the 429s, as the mean of seeds 1 to 6. No workflow failed. A pause is between half of its figure and all of it.

| Pauses, in seconds | 20 places, load 0.5 | 20 places, load 0.8 | 50 places, load 0.7 |
| --- | --- | --- | --- |
| The queue (0.3) | 6.2/20.6, 165 | 13.4/59.4, 697 | 8.8/38.1, 867 |
| 0.2, doubling to 10 | 6.0/28.5, 293 | 7.6/87.9, 1,626 | 6.7/65.5, 2,599 |
| 0.2, doubling to 2 | 6.1/25.2, 451 | 11.6/72.0, 3,783 | 8.2/52.5, 5,766 |
| 2, doubling to 10 | 6.1/29.5, 139 | 9.3/82.2, 952 | 7.3/60.0, 1,396 |
| 2, doubling to 5 | 6.1/25.7, 165 | 12.0/68.3, 1,398 | 7.7/53.9, 1,952 |
| Always 2 | 6.2/21.8, 284 | 13.4/63.1, 3,020 | 9.2/48.4, 4,198 |
| Always 8 | 6.1/26.9, 81 | 12.7/68.6, 766 | 8.2/52.0, 1,019 |
| **0.2, times 4, to 10** | 6.0/29.5, 206 | 8.0/82.1, 1,209 | 6.7/62.7, 1,845 |
| 0.2, times 16, to 10 | 6.0/28.5, 155 | 8.9/82.3, 1,003 | 6.9/59.1, 1,490 |

Long pauses save 429s. Even pauses shorten the tail, since an old call then tries as often as a new one, but they give back the median. None does all that the queue did.

We chose times 4, for a 429 with no `Retry-After`. It saves 26 to 30% of the 429s, and one stray 429 still costs 0.2 s.
The others look better here only because these workflows have no deadline. A page that is refused three times waits 3 s under this rule, and 18 s with pauses of 8.

## The cost that stays

Against the queue, the median is 3 to 40% shorter, the p99 is 38 to 65% longer, and there are 1.2 to 2.1 times the 429s. A tool past its capacity serves calls in no order, as it would serial runs. To declare its `max_concurrency` brings the order back.

## A second look, at the end of 0.4

The same runs on `4cd04b30` and `6bd67b60` gave the figures above again, so nothing since has changed the cost. With guessing it is much the same.

The queue served the oldest first. Pauses that rise and then fall imitate that, since a call that has waited long then tries more often than a new one. So we tried those, and a lower cap. The last pause of each row repeats.

| Pauses, in seconds | 20 places, load 0.5 | 20 places, load 0.8 | 50 places, load 0.7 |
| --- | --- | --- | --- |
| The queue (0.3) | 6.2/20.6, 165 | 13.4/59.4, 697 | 8.8/38.1, 867 |
| **0.2, 0.8, 3.2, 10** | 6.0/29.5, 206 | 8.0/81.3, 1,210 | 6.7/62.7, 1,845 |
| 0.2, 0.8, 3.2, 5 | 6.0/25.8, 256 | 10.4/75.8, 1,774 | 7.2/54.5, 2,644 |
| 0.2, 5 | 6.0/25.8, 181 | 11.9/69.2, 1,471 | 7.7/52.3, 2,095 |
| 0.2, 0.8, 3.2, 10, 5, 2.5 | 6.0/25.6, 231 | 12.9/64.8, 2,037 | 7.3/48.1, 2,822 |
| 0.2, 10, 10, 5, 2.5, 1.25 | 6.0/25.4, 132 | 15.7/53.7, 1,621 | 7.8/43.5, 1,836 |
| The queue, with guessing | 5.9/19.7, 155 | 16.4/52.1, 688 | 8.7/36.7, 853 |
| Today's pauses, with guessing | 5.7/29.3, 190 | 7.9/80.5, 1,187 | 6.5/61.3, 1,755 |

The last of the trials wins back from half of the p99 to all of it, but nearly doubles the median at the highest load. And it suits only a burst that ends: a page that is refused twice waits up to 10 s, and a tool that stays full gets eight times the retries.
A full server does a fixed amount of work, so pauses mostly choose who waits. Every row that shortens the p99 lengthens the median under load, and we changed nothing.

## Checks

The simulator requires that no call queues at a tool with no declared limit. It finds the planted `queue-after-429s`, a short form of the old rule, within 600 seeds.
