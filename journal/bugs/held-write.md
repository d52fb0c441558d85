# A page waited 30 s at a server that had room (partly open)

Found in [a newcomer's trial](../newcomer-0.4.md#losing-a-region), once, just after a region's loss.

- **Showed.** A page followed a discarded hedge, at a server that declared no limit and had six slow writes open or lost. It queued for 30,002 ms, and was then answered at once.
- **Cause.** A write that guesses have held back must not be let into [a burst that came meanwhile](KN6.md). `ServerGate.isOvertaken` took any high load for such a burst. Overdue calls do not count when a write is first held, but do count afterwards, so calls from long before the write seemed to have overtaken it.
- **Fix.** A write is overtaken only if some call in its turn has come to the server since. Other nodes' calls show as a rise in their count, so the gate waits half a second before it concludes that none came.
- **Tests.** `CrowdedServerTest.slowCallsFromBeforeItHaveNotOvertakenIt` failed before. `norIntoOneThatOtherNodesSent` keeps the wait that is wanted. The trial itself was not repeated.
- **Left.** If a later call does come, and slow calls keep the load above all that the server has shown, the write waits until they end, 16 later calls are answered, or 30 s pass. A roomy server with slow calls and a full one that drops them have then both had the same calls, and answered none. At the second, the write would end in doubt. `norDoesItWaitForLaterOnesAtAServerWithRoom` is marked.

We compared the lab's scenarios from seed 310001 on whose write shares a server that drops calls or answers 503, seed by seed.

| Rule | Runs | Runs that differ | Doubts before | Doubts after |
| --- | --- | --- | --- | --- |
| The write leaves at once if no call has come since | 63 | 9 | 210 | 221 |
| **The same, after half a second** | 127 | 1 | 489 | 489 |

The first rule's excess is mostly one seed, 310051, and may be chance. But it also changed short waits at busy servers, which was not our aim.
