# F79. A mended route never ran for a firing under its earlier start time

Found by a tester of [F67](F67.md)'s fix, a model. That fix caused it.

- **Showed.** Two servers gave one alert start times 10 s apart, and both workflows failed. Later deliveries had the earlier time. After the route was mended, each was a repeat, and nothing ran.
- **Cause.** A start time of an earlier firing was always taken for a late delivery, even one that showed the alert to be firing still.
- **Fix.** It stands for the present firing if the two overlap: its `forkline_seen_at` is after that firing's start or, without the annotation, it arrives more than five minutes after that firing was first heard of. Its own failed workflow then no longer stops a route that returns to that runbook.
- **Test.** `ReroutedFiringTest.aMendedRouteRunsForAnEarlierStartThatIsSeenToFireStill` and `withoutTheSendersClockItFiresStillIfNoDeliveryIsThatLate`. Three of their four cases failed before; the fourth guards F67.
- **Case.** It holds, 1 run of 1.
- **Cost.** Without the annotation, the mended route may wait out those five minutes. And a delivery that is held up for longer than the five minutes that the manual assumes can again take the place of a firing that is still owed a workflow.
