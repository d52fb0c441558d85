# OP7: a bulk cancel dropped notices, and said that it had changed nothing

Found by a tester of the operator's tools. After a restore, it dropped a failed workflow's page, printed "0 cancelled", and left no audit entry.

- **Cause.** Both counts took every completed or failed workflow for untouched.
- **Fix.** In a restored cluster, each item is read first. One that showed a notice which was kept back is answered with `restored` and no `step`, and counts.
- **Test.** `RestoreTest.whatEndedWorkflowsHaveLeftIsDecidedOnlyAsMeant` in `e2e`, which failed before.
- **Cost.** One more request for each item, in a restored cluster.
