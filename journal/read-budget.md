# One budget for a read's retries

## The problem

A read's `retry_for` was a deadline that ran by itself. Every delay of the cluster's own had to move it, in eight places: a barrier, a wait for room, no worker, an order that was
late, a lost worker, a call's way to its tool and back, guesses that crowd it out, and a change of leader. Each one that was missed failed a step early:
[P1](bugs/P1.md), [X6](bugs/X6.md), [F49](bugs/F49.md), [F55](bugs/F55.md). `ReadCall` had 845 lines and 24 mutable fields.

## Now

`ReadBudget` shrinks only when it is charged. A new kind of delay needs no code, and a forgotten charge makes a step fail later, which is the safe side.

| Charged | When |
| --- | --- |
| A failed attempt of the serial run's | Its time at the tool, as its worker reports it |
| A backoff, a `Retry-After`, a rest after a time-out | As the pause begins. A new leader gives back the part that it does not wait out. |
| A wait at the tool's limit | After the first failure. For an optional read's 15 s, only behind its own abandoned attempt. |
| A wait in vain for another workflow's call | In the step's turn |
| A pool with no worker | Unless the cluster may be to blame |

`ReadCall` keeps seven mutable fields. The rest went to `ReadAttempts` (which attempts count), `ReadRetries` (when the next may leave), `ReadSpeculation` (guesses and hedges) and the record `ReadResult`.

## Options

| Option | Verdict |
| --- | --- |
| Log the remainder as a new field of format 4 | Not needed. Format 3's `until` less its `waitingSince` is that number, so both releases read each other's records. |
| Never charge a wait at a limit | Not built. Under a low `max_rate`, retries would go on for many times `retry_for`. |
| One number for `retry_for` and a poll's `for` | A wait before the first failure uses up only the second. So there are two in memory, and the lesser is logged. |
| Charge an empty pool as pauses of 0.5 s | Not built. Each would be a record in the log, for every workflow of that customer. |

## What changed for users

All of these make a step fail later, if at all. A 409 that may be for a lost copy no longer uses a budget that has started, as the docs always said. Nor does the rest of an
adopted attempt. An optional read that leaves a queue because its tool may have changed is no longer charged for that queue.

## What went wrong

At first, charging a pause moved the end of a budget that had not started. An early `Retry-After` of an hour then looked bearable, and three stories failed.

A call was also charged as a length, and not as a span. A read that waited for another workflow's call during its own backoff paid for that time twice, and gave up early.
Simulator seed 11894 showed it at `b42add4a`, after 24,000 others had not. Now no moment is charged twice, so the budget cannot run ahead of the clock.

The simulator now counts a failed read's time from its first attempt, and not from its turn. In seeds that are short of room, it leaves out only the time after a retry was ordered.
