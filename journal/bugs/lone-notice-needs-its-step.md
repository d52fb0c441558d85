# `forkline resolve` refused the only doubt that a workflow could have

Found by running the case `operator/restored-notice-outlives-history`.

- **Showed.** A workflow failed at a read, and after a restore its `on_failure` notice was in doubt. `forkline resolve ID --not-applied` exited with 1, and asked for a `--step` that holds a random name. A script that follows the last release's manual left the notice unsent.
- **Cause.** The fix of [OP4](OP4.md) asked for `--step` in every ended workflow.
- **Fix.** Not for the notice of a failed one. The older guard still asks if any of its steps may be a write, and with no write there is no other doubt and no `on_doubt` notice. A cancelled workflow's open writes are not among its steps, so it still asks.
- **Test.** `RestoreTest.theNoticeOfAWorkflowThatFailedBeforeAnyWriteNeedsNoStep` in `e2e`, which failed before.
- **Cost.** None.
