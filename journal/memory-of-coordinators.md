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
| Replies and arguments on their way | [Their rooms](../docs/large-work.md) | The same to a plain write, to a shared read, and through a `for_each` | All completed. |
| Bodies, and an input's check and digest | The API's shares; `Json.view()` | 30 inputs with 2 MB of tiny objects, six at a time | 27 got 503, and three completed. |
| A resolved output's check | The same, and the evaluations' room | 1.8 MB of tiny objects, three in a row; up to 3.7 MB, four at once | The node lived. Each took 5 to 7 s, and one got 503. Of four at once, all got 503 for 20 s. |
| Doubts that outlast their steps | [`LeftWrites`](bugs/doubts-on-the-heap.md) | 1,500 workflows that leave ten each | 429 after 705, also after a restart |
| Their tools' definitions, at a new leader | One copy for each shard | 6,000 doubts of a tool of 60 kB, and a restart | It came back. |
| Held notices | `LeftWrites` | 14,000 failures under a hold | 429 after about 6,800 |
| Small outputs that a live workflow keeps parsed | 16 KiB of them in a workflow | 150 workflows of 100 steps with tiny objects | It lived for the 25 s that were watched. |
| Approvals' messages | Only the heap's guard | 4,000 of 65,000 characters, and a restart | 429 after about 1,100, and it came back. |

A pool's long lists ([PC4](bugs/PC4.md)) were tried with the default heap only.

## Mended on the way

| Find | Cause | Test |
| --- | --- | --- |
| Large arguments or inputs ended a leader. | Several checks and digests each made a plain tree, on any number of leaders' threads, outside every room. They now read a packed one. | `TinyObjectsTest`, `DigestsOfValuesTest` |
| A long runbook's small outputs filled the heap. | Each step kept a tree of up to about 45 KB. Past a workflow's 16 KiB, they are now read from the store when wanted. Shown in a story only. | `TinyObjectsTest` |

## Bounded, but not tried here

Each has its row in [the bounds](../docs/bounds.md).

| Who decides | Places |
| --- | --- |
| A client | Connections, headers, unread answers, long polls, lists, alerts, bulk requests, preparations, resumes, the audit trail |
| A runbook | Definitions and their compiled forms, large notices and outputs ([HE7](bugs/HE7.md)), series of metrics |
| A tool | The predictor's tables, latest replies |
| A pool's worker | Links, offers, orders that wait for it, reports that overtake its list |

## What still takes no room before it allocates

None of these has been seen to end a node.

- A `Json.view()` takes a few times its text, or about 15 times for one very wide object. Each leader's thread may make one at once.
- A pool's list counts in its room for its bytes, and not for the objects that it decodes to.
- A live workflow's own state is bounded only by the heap's guard, which refuses new ones. Many that were accepted while small could each reach an approval with a long message later.
- The rooms are separate, and their sum is more than the heap. No run filled several at once.
