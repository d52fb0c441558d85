# F1. A change of route during a delivery runs one firing twice

Found by the second tester of clients and connectors.

- **Showed.** A group of alerts was delivered again while its first delivery was open and its route had changed. On a rerun, 467 of 1,000 firings had two workflows, and paged twice.
- **Cause.** `Webhook.take` noted a firing's workflow only after it had started it. Until then only the workflow's id stopped a repeat, and that id holds the runbook's name.
- **Fix.** The firing logs the id of its next workflow first (`AlertChooses`), and the first proposal wins. Every delivery submits its own route's runbook under that id, so the id's shard lets one through. An alert that does not fit its runbook proposes nothing.
- **Why not log the runbook.** A later delivery lacks the old route's mapping, and the old runbook may be deleted or unfit. The choice would have to be taken back, which is unsafe while a paused node may still submit it. An id never has to be.
- **The same kind, found by reading.** Late word of a failure replaced the workflow that had followed it, and a late delivery of an earlier firing replaced the memory of a resolved one. With a new route, each ran a firing again. Both are fixed.
- **Test.** `ReroutedFiringTest` and `FiringsTest`. Without the fix, four and two of their new tests fail; the others guard against a lost page.
- **Case.** It holds: 1,000 firings and 1,000 pages, over ten changes of route.
- **Cost.** One more replicated round before an alert's workflow starts. After such a race, or a 503 and then a new route, the id names the earlier runbook. It needs format 3.
