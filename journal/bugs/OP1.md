# OP1: a bulk resolve settled a write that the workflow's state did not show

Found by a tester of the operator's tools. An ended workflow had two doubts. Its state showed one and the preview named the other, whose key was then freed, and paged twice.

- **Cause.** The guard against several doubts went by the workflow's phase, which has none once it has ended.
- **Fix.** For an ended workflow, the preview and the request ask for all its doubts, as in [LE7](LE7.md), and apply the same guard.
- **Test.** `BulkTest.anEndedWorkflowWithSeveralDoubtsIsLeftOut`, which failed before.
- **Cost.** One more request for each ended workflow. Those with several doubts are resolved one by one.
