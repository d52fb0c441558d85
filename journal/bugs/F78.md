# F78. An earlier firing that had got 503 took the new firing's place

Found by a tester of [F67](F67.md)'s fix, a model.

- **Showed.** A firing and its relapse both got 503. The first was tried again, and ran under the relapse's id with its own input. The relapse was then a repeat, and never ran.
- **Cause.** Only start times that had a workflow are remembered as earlier ones. Any other earlier start time counted as the present firing's, with no proof that the two overlap.
- **Fix.** Without [that proof](F79.md), such a delivery never answers for the present firing. If that is owed a workflow, the delivery starts one under its own start time.
- **Test.** `ReroutedFiringTest.anEarlierFiringThatGotNoWorkflowRunsBesideTheOneThatIsOwedOne`, which failed before.
- **Case.** It holds, 1 run of 1, and so does F67's.

## What that fix left

| What happened | Now |
| --- | --- |
| If the relapse had its workflow first, the earlier firing got none. | It runs under [the id that it had chosen](F67.md). |
| The other server of a pair, with an earlier start time, ran too if it came while the first workflow was starting. | A start time that was not heard before gets 503 for the firing's first 5 s, and is a repeat once that workflow is there. |

`ReroutedFiringTest` shows both, and failed before. Waiting for longer was rejected: the firing that is owed a workflow may never be delivered again, and nobody would be paged meanwhile.

## What has no fix

**A pair still pages twice if its later start time arrives before the earlier is seen to outlast it**, or if the first to arrive is refused for over 5 s. That takes servers that do not share their Alertmanagers. The deliveries are start time A, seen at A, and start time B, seen at B. One server whose alert fires, recovers and fires again sends the same, since its resolved notice may come later or never. Any rule repeats the page of the pair, or loses or delays that of the relapse. We repeat it, and the promises say so. The lists of start times and ids above [are gone](../alerts.md#the-second-design-a-span-and-a-503-for-what-cannot-be-told).
