# What a coordinator holds for others

Heap bugs had been mended one input at a time. This lists the places whose size a client, a runbook, a tool or a pool's worker decides.
It was drawn up by a model, from the manual's bounds, each use of the heap's size, and each caller of `Json.tree()`. Not every class was read.

## Tried on real nodes

One coordinator and one worker had 256 MiB each, on three busy cores. Each row is one run, after which a quiet namespace's submission was accepted.
The runs of plain writes, shared reads and approvals, and the first row, came before the two fixes listed below.
"Tiny objects" are `{"a":{"a":...}}`, whose plain tree takes 34 times their text.

| Place | Bound | Input | Result |
| --- | --- | --- | --- |
| One evaluation | Packed trees, and half the heap for one value ([HE1](bugs/HE1.md)) | Eleven expressions over up to 22 replies of 3 to 4 MB | Two completed, seven failed, and two were set aside. |
| Evaluations together | An eighth of the heap, and one beyond it ([OT5](bugs/OT5.md)) | The same, four at a time | The first nine ended alike. The last two were not accepted. |
| The check for arguments that a tool never sends | `Json.view()` | Eight writes with 3.7 MB of tiny objects, to a tool with a `body` | **The node died.** With the fix, all completed. |
| A rate's bucket; a shared key's digest; a dry run's report | `Json.view()` | The same, in a run for each | All ended. |
| Replies and arguments on their way | [Their rooms](../docs/reference/overload.md#large-replies-and-wide-steps) | The same to a plain write, to a shared read, and through a `for_each` | All completed. |
| Bodies, and an input's check and digest | The API's shares; `Json.view()` | 30 inputs with 2 MB of tiny objects, six at a time | 27 got 503, and three completed. |
| A resolved output's check | The same, and the evaluations' room | 1.8 MB of tiny objects, three in a row; up to 3.7 MB, four at once | The node lived. Each took 5 to 7 s, and one got 503. Of four at once, all got 503 for 20 s. |
| Doubts that outlast their steps | [`LeftWrites`](bugs/doubts-on-the-heap.md) | 1,500 workflows that leave ten each | 429 after 705, also after a restart |
| Their tools' definitions, at a new leader | One copy for each shard | 6,000 doubts of a tool of 60 kB, and a restart | It came back. |
| Held notices | `LeftWrites` | 14,000 failures under a hold | 429 after about 6,800 |
| Small outputs that a live workflow keeps parsed | 16 KiB of them in a workflow | 150 workflows of 100 steps with tiny objects | It lived for the 25 s that were watched. |
| Approvals' messages | The heap's guard, at that time | 4,000 of 65,000 characters, and a restart | 429 after about 1,100, and it came back. |

## Mended on the way

| Find | Cause | Test |
| --- | --- | --- |
| Large arguments or inputs ended a leader. | Several checks and digests each made a plain tree, on any number of leaders' threads, outside every room. They now read a packed one. | `TinyObjectsTest`, `DigestsOfValuesTest` |
| A long runbook's small outputs filled the heap. | Each step kept a tree of up to about 45 KB. Past a workflow's 16 KiB, they are now read from the store when wanted. Shown in a story only. | `TinyObjectsTest` |

## Bounded, but not tried here

Each has its row in [the bounds](../docs/reference/bounds.md).

| Who decides | Places |
| --- | --- |
| A client | Connections, headers, unread answers, long polls, lists, alerts, bulk requests, preparations, resumes, the audit trail |
| A runbook | Definitions and their compiled forms, large notices and outputs ([HE7](bugs/HE7.md)), series of metrics |
| A tool | The predictor's tables, latest replies |
| A pool's worker | Links, offers, orders that wait for it, reports that overtake its list |

## What took no room before it allocated

These were tried later, on six shared cores. "Many" is 24 shards, with threads for 16 cores.

| Place | Input | Heap | Result |
| --- | --- | --- | --- |
| A live workflow's own state | 4,000 that come to long approvals after they are accepted | 256 MiB | **The node died**, also after a restart. With [the fix](bugs/long-approvals.md) it held about 90 MB through two kills, and all were approved. |
| `Json.view()`, on each leader's thread | 24 writes of one very wide object | 256 MiB, many | **The node died.** With [the fix](bugs/wide-objects.md), all completed. |
| The objects of [a pool's lists](bugs/PC4.md) | 40 pools at once, each with one list of 99,000 open reads, or 25 of delayed ones | 256 MiB | It lived in all three runs, of which one had threads for 16 cores. |
| The sum of the rooms | All of these at once, with both fixes | 256 MiB, many | **The node died**, and came back at its restart. |
| | The same | 512 MiB or 1 GiB, many | It lived, completed the writes, and refused some new workflows. |

## What stays

- The rooms were separate, and their sum was more than the heap. They now have [one plan](one-plan-of-memory.md).
- Under 1 GiB, a very large value [sets its workflow aside](bugs/HE1.md#one-evaluation-by-itself), where the promise is that its step fails. The node lives, as the first row of all shows. To fail the step would make its result depend on which node leads.
