# UL1. Early reads pass half of a limit by retries, or one after another

Found by the tester of the last fixes. It is what [UC2](UC2.md)'s fix leaves.

- **Showed.** At a server limit of two, a hung early read and its retry took both places, and a list's second page never left. With a burst of four, three early attempts left the first step no token to retry with, and so did three healthy early reads. Serial mode paged each time.
- **Cause.** `EarlyReads.starves` counted the present plan's wants. It missed retries, abandoned attempts that keep a place, and the tokens of answered reads.
- **Fix.** Under a deadline, early reads risk only a tenth of what cannot be got back: of the tokens that come in time, or of the places where a step's own `timeout` leaves attempts behind. Answered and wasted early attempts count, and each retry asks anew. Places that come back keep the half. [The manual](../../docs/reference/limits.md) had the table.
- **Not chosen.** No early read at any limit, or none after the first failed one, which we wrote first. A runbook at a roomy limit would then turn serial, and miss a deadline that it meets today.
- **What stays.** A workflow that needs over nine tenths of a limit can still come short, and a new leader counts the waste afresh. The early reads of several workflows can fill a limit together, which the marked `EarlyReadsOfOthersTest.andTheirEarlyReadsLeaveItAPlace` shows. See also [XR2](XR2.md).
- **Tests.** `EarlyReadsAtALimitTest`, for tokens and places. Ten cases failed before. The tester's nine scenes, with [UL3](UL3.md)'s, page in every mode.
- **Cost.** At a small limit such reads start in their turn. In virtual time, with a first step of 5 s at another tool, then six reads of 1 s:

| Limit | Steps' `timeout` | Before | `deadline: 1m` | `deadline: 10m` |
| --- | --- | --- | --- | --- |
| 4, 20 or 100 places | None | 5 s | 5 s | 5 s |
| 4 places | 2 s | 5 s | 11 s | 5 s |
| 20 or 100 places | 2 s | 5 s | 5 s | 5 s |
| 0.1 a second, burst 10 | Either | 5 s | 8 s | 5 s |
| 5 a second | Either | 5 s | 5 s | 5 s |

Serial takes 11 s. That drill's gate queues no call, so these times show only what the rule holds back.

## In 0.4

Those shares are gone. An early read is [an extra call](../extra-calls.md), so none goes to a limit that a short deadline depends on, whichever workflow makes it. `EarlyReadsTest` replaces the tests above.
