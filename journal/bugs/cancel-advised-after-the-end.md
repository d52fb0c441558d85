# `forkline get` advised cancelling a workflow that had ended

Seen by a tester of the operator's tools, on a cancelled workflow with a restored key.

- **Cause.** The advice came with every doubt of a restore.
- **Fix.** After the end it comes only with a notice, which a cancel still drops.
- **Test.** `RestoreTest#whatEndedWorkflowsHaveLeftIsDecidedOnlyAsMeant` in `e2e`.
- **Cost.** None.
