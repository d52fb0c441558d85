# One plan of memory

A coordinator's budgets were each a share of the heap, chosen alone. The six largest added up to 1.5 heaps. With the API's, the pools' and the overdrafts, all eighteen came to over four.
[Several extreme loads at once](memory-of-coordinators.md) had ended a node of 256 MiB.

## Options

None of the first three was built. Their figures are worked out from the shares.

| Design | Why not |
| --- | --- |
| One budget for all | Stages whose work depends on each other could all wait. |
| Scale every share down until the sum fits | Each would fall to a sixth. An open read counts for 32 KiB, so the peak's 15,000 on a node would need a heap of 12 GiB, where 2 do now. The documented bounds would fall as far. |
| Shrink the budgets by the measured heap | The reading comes after a collection, and a burst fills the heap between two. |
| **A small part of its own, and a common part to borrow from** | Chosen. |

Own parts add up to 23% of the heap, and keep every stage moving. Common is what is left of 70%, after the predictor's tables: 40% from 768 MiB up, and 28% at 256 MiB.
A budget that is busy alone keeps its old size from 768 MiB up, with two exceptions: pools' links get 41% for 50%, and a budget that is overdrawn reaches 41% to 47% for 50%.

Approvals' messages are on every replica, but only a leader takes room for them. So each byte counts once for each replica.

## What it does not cover

- A budget that can be overdrawn may pass its limit by one portion, so that it never stops.
- One body's tree may take half the heap, and counts for a twelfth at most. One expression's value may take half, less what the budgets hold past 40%, and is always allowed a fifth.
- Memory is not taken back. A tenant that holds the common part for long, with doubts or approvals, leaves the other budgets only their own parts. Reads then have a sixth of their usual room.
- Live workflows are bounded by admission, from the measured heap. Workers' budgets are as they were.

## Values that a workflow computes

In each run, 2,000 workflows built 3.8 MB at the same moment, on three coordinators of 1 GiB and eight busy cores. Each place ran once, for 45 s, before the plan.

| Where the value is built | Result |
| --- | --- |
| An `end` step's output | **Two coordinators died.** [Mended](bugs/end-steps-output.md). |
| A dry run's `would_write` | **All three died.** [Mended](bugs/dry-runs-arguments.md). |
| The runbook's output, also with a long poll on each workflow; an `end` step's reason | They lived. |
| The list of a `for_each` of reads, of writes, and of writes `at_once` | They lived. |
| An `include`'s arguments, and its output | They lived. |
| The arguments of an undo, a hint, a `together`, `on_end`, and a write with a shared key | They lived. |

## A second trial

It was by a model that had not written the plan, on three shared cores. Each row ran once, for about 45 s, with 2,000 workflows and three coordinators of 1 GiB. Few had ended by then.

| Where 3.8 MB are built | Result |
| --- | --- |
| A `settle`'s output | **Two coordinators died.** [Mended](bugs/checks-took-no-room.md), and all three then lived. |
| The runbook's output; a `settle`'s arguments; an `until`; an approval's `notify` | They lived. |
| An `end` step's output; a `repeat`'s `while` and writes | They lived, with one killed and restarted meanwhile. |

One coordinator of 256 MiB then met long approvals, wide objects, tiny objects, large outputs, large arguments of writes and of reads, wide loops, doubts, large definitions, large inputs and unread answers, all at once.
**It died** of [the log's cache](bugs/log-cache-in-no-budget.md), which is mended. The budgets of pools and peers stayed empty, and those of requests nearly so.
