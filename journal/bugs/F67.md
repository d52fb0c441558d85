# F67. A late delivery of an earlier firing took the new firing's place

Found by a tester of [F1](F1.md)'s fix, a model. That fix made it more likely.

- **Showed.** A relapse got 503, and the firing before it was delivered once more. That ran under the relapse's id with its own input, and the relapse was then a repeat.
- **Cause.** An earlier start time counted as the present firing's, which was owed a workflow. The fixer had seen this, and wrongly taken the two inputs for alike.
- **Fix.** It is a repeat, and starts nothing. So is a delivery under another start time whose own id is taken, which covers a firing whose workflow was never noted.
- **Test.** `ReroutedFiringTest`, two of whose tests failed before.
- **Case.** It holds, in its three forms.
- **Cost.** Such an answer may name no workflow.

Two faults of this fix were found later: [F78](F78.md) and [F79](F79.md).

## The corner that was fixed later

A coordinator died between a workflow's start and its note, the alert fired anew, and its route changed, all before the first delivery was tried again. That delivery then ran once more. So did an earlier firing that had run [beside the present one](F78.md), at any change of route.

- **Cause.** A firing forgot the id that it had chosen when the next one replaced it, and a workflow under an earlier start time chose none.
- **Fix.** The alert keeps the last 16 such ids, in `Firing.earlierChoices`. A delivery submits under the id of its start time, so that id's shard lets one through, whether or not the first ever started.
- **Test.** `ReroutedFiringTest`, six of whose tests failed before, and `FiringsTest`.
- **Cost.** A stored field of format 3.
- **What failed.** Looking for the delivery's own id fails, since the id names the old runbook. Counting a chosen id as answered would lose the page of a firing that got 503. A first version of this fix would have kept a mended route from following a failure that was never noted; that was seen by reading, and has a test.
