# A step's own time-out

## The problem

An optional read whose tool answered 500 held a page for 600 s and 87 attempts, because only a tool could set `retry_for`. A step now
sets its own, and an optional read defaults to 15 s. The hard part is a `timeout` that is shorter than the tool's. The step must stop
waiting, but the tool may still be working, so the call has to keep its place under `max_concurrency`.

## Options for a read

| Option | Result |
| --- | --- |
| Send the worker a copy of the tool with the shorter time-out | Not built. The worker would hang up and report, and the report ends the lease. To keep the place, the leader would have to hold it for the tool's whole time-out, even if the reply came a moment later. |
| The leader keeps a timer, and the worker knows nothing (`1ee347e`) | It passed its stories and needed no new message. With time-outs in the simulator's scripts, 10 of 1,226 seeds failed rule 4: a step failed with "no reply within 1000 ms" and no real call explained it. |
| **The worker reports that the read is overdue, and keeps it open** | 0 of 6,000 seeds failed. |

I had chosen the leader's timer so that old workers would need nothing. That was worth nothing, since a runbook with a step's `timeout` is
refused until every node reads the second format. And the leader cannot tell a slow tool from a lost order or a dead worker, so losing a
worker could change an optional step's answer. A reply that took longer than the step's time-out is void wherever it turns up, early or
adopted, so the three modes agree.

A longer time-out, and a write's `retry_for`, do travel as a changed copy of the tool. Leases and the deduplication window read them from there.

## A write

A write's shorter time-out cannot mean "failed". It is treated like a worker that has gone silent: the attempt stays a sender, the write is
resent if its tool deduplicates and is in doubt otherwise, and a late reply settles it. The leader keeps this timer, because to say "unknown" is
never wrong. The first version counted from the logged intent. A slow log or a new leader then put a prompt write in doubt, so it now counts from
the dispatch, or from the worker's word to a new leader that the attempt is still open.

## Queueing

The 15 s leave out waits at the tool's limit. One case needed a rule of its own. With `max_concurrency: 1` and a tool that hangs, each retry queues
behind the attempt that it replaces, so a 1 s time-out would cost 30 s an attempt. That wait counts, and the step fails when its time is up.
