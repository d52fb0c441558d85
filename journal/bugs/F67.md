# F67. A late delivery of an earlier firing took the new firing's place

Found by a tester of [F1](F1.md)'s fix, a model. That fix made it more likely. **A corner is open.**

- **Showed.** A relapse got 503, and the firing before it was delivered once more. That ran under the relapse's id with its own input, and the relapse was then a repeat.
- **Cause.** An earlier start time counted as the present firing's, which was owed a workflow. The fixer had seen this, and wrongly taken the two inputs for alike.
- **Fix.** It is a repeat, and starts nothing. So is a delivery under another start time whose own id is taken, which covers a firing whose workflow was never noted.
- **Test.** `ReroutedFiringTest`, two of whose tests failed before.
- **Case.** It holds, in its three forms.
- **Cost.** Such an answer may name no workflow.

Two faults of this fix were found later: [F78](F78.md) and [F79](F79.md).

## What is open

A coordinator dies between a workflow's start and its note, the alert fires anew, and its route changes, all before the first delivery is tried again. That delivery then runs once more. The test of it is marked as failing.

Looking for the delivery's own id was tried, and fails here, since the id names the old runbook. Counting a chosen id as answered would lose the page of a firing that got 503. A firing would have to store its predecessors' chosen ids, which was not built.
