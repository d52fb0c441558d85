# Early reads are extra calls

## The problem

A read that needs no guess can leave before its turn. Up to 0.3 it joined the queue of confirmed calls, oldest workflow first. So it overtook other workflows' real calls, took the reserve, and excused nobody's wait or 429.
On real processes, an older workflow's early reads cost a newer one its page in four ways, and `serial` mode lost none: [UL1](bugs/UL1.md), and [N1 and N2](bugs/N1.md), and a copy's 409.
Five fixes had each added a rule for one workflow with a deadline (TC3, UC2, UL1, XR2, [XR6](bugs/XR6.md)), and none could see a second workflow.

## The design

The gate knows confirmed calls and extra ones, and `CallGate.extra` is the one way to ask for those. An early read differs from a guess only in that it wastes nothing: it needs no budget, and goes on when guessing is off.
`EarlyReads` and its special cases are gone, and so is the order of steps in the queue.

| Question | Answer | Why |
| --- | --- | --- |
| It is refused | It asks again, after half the time since its first refusal. | It is of use until its turn, and a full tool must not cause a plan every few milliseconds. |
| It fails before its turn | No retry until then. | A retry could hang in the place that an earlier step needs. |
| It fails in its turn | The time is charged, and the step still makes its own attempt. | Only the serial run's failure may end a step. |
| The same, at an optional step that has used a tenth of the time to a deadline | The failure counts. | A second time-out would lose a page that a serial run sends. |
| It gets a `Retry-After` | That holds in its turn, unless it takes over a tenth of the time to a deadline. | See the wrong guesses. |
| A retry waits behind its own overdue attempt | Not charged while any extra call holds a place there. | XR2's rule, for all workflows. |

## At a server that declares nothing

Guesses keep to a window that starts at four calls. The first prototypes put early reads under it too, which made a cold `parallel` much slower.

The figures are p50/p99 in seconds, in virtual time: `forkline lab WORKLOAD --parallel --coordinators 3 --set warmup=0 --set measure=60 --set rate=12`, with `capacity` unset, or declared at twice the serial load.
All tools share one server, which has room. Commit b9c42c36 has every design, behind the property `early`.

Before waiting writes could leave on a streak of answers, as the mean of seeds 7 to 9:

| Early reads | `incident` | `remedy` | `storm` | `storm`, limits declared |
| --- | --- | --- | --- | --- |
| Are confirmed calls (0.3) | 12.2/24.1 | 11.8/32.0 | 11.9/23.9 | 20.2/39.5 |
| Keep to the window | 17.3/38.2 | 12.4/32.1 | 16.8/37.3 | 28.9/51.3 |
| Pass it until the server is seen full; writes wait for them | 15.8/36.5 | 36.6/68.4 | 19.7/47.8 | 57.2/71.1 |
| Always pass it; writes wait for them | 15.9/36.5 | 37.7/68.6 | 19.8/47.5 | 58.9/72.6 |

After that change, with seed 7:

| Early reads | `incident` | `remedy` | `storm` | `storm`, limits declared |
| --- | --- | --- | --- | --- |
| Are confirmed calls (0.3) | 12.3/24.1 | 11.8/31.1 | 12.1/24.2 | 20.4/40.3 |
| **Pass it, and no write waits for them, until the server is seen full** | 12.4/24.3 | 11.8/31.1 | 12.3/24.4 | 21.8/44.0 |
| The same, also while a write waits for guesses | 12.5/24.4 | 11.8/31.1 | 12.1/24.2 | 21.7/43.7 |

The last gains nothing, and would take room that a write waits for. With guesses, the chosen design's row is 10.2/23.1, 12.3/31.1, 11.4/23.7 and 22.8/42.9.

An early read passes the window only if a call that it keeps out can wait for it to end. Its `timeout` must be within the minute for which failures are excused, and a tenth of any deadline that its namespace has at that server.

## Costs

- A storm at declared limits is 7% longer at p50 and 9% at p99, since reads no longer queue ahead of their turns.
- No read starts early at a limit that a short deadline depends on. With the default `timeout`, that is any deadline under five minutes.
- At an undeclared server that such a deadline depends on, early reads keep to the window: the second row of the first table.
- An early read that fails for a moment costs its lead.

## What is left

- That no write waits for early reads proved unsafe. One now does [while they may be in a queue](bugs/KB6.md).
- Another namespace's deadlines count only under a server's declared limit. To ask every namespace would read them all from the disk.
- A replaced version's deadline counts for one more deadline. That misses a later resume of its workflows, and a deleted runbook's, whose deadline the catalog does not keep.

## Wrong guesses

- We took the window for the whole cost. Without it things got worse: writes then waited for the early reads, as they do for guesses.
- We first gave an early read's `Retry-After` a guess's terms, so a long one was passed over. The simulator and an older case showed a promise broken. The request is the serial run's own, and the tool has said that it would refuse it then too.

## Checks

`EarlyReadsTest` runs stories at the real gate, and `EarlyReadsAtAServerTest` the rules for servers. The simulator's `GateRules` judges each call by its workflow's turn, not by what its leader asked for.
It finds the planted `queue-an-early-read` within 50 seeds. On real processes, all five scenes now page.
