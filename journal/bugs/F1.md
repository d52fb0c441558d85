# F1. A change of route during a delivery runs one firing twice

Found by the second tester of clients and connectors. **It is open.**

- **Showed.** A group of alerts was delivered again while its first delivery was open and its route had changed. On a rerun, 467 of 1,000 firings had two workflows, and paged twice.
- **Cause.** `Webhook.take` notes a firing's workflow only after it has started it. Until then only the workflow's id stops a repeat, and that id holds the runbook's name.
- **Test.** `ReroutedFiringTest` is marked as failing.
- **Why it is open.** No fix has been tried. The firing could log the chosen runbook before the workflow starts, so that later deliveries start that one.
