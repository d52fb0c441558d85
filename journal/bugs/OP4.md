# OP4: a repeated `forkline resolve` settled a cancelled group's next key

Found by a tester of the operator's tools. After a restore, a cancelled `together` had two keys in doubt. The same bare command, run twice, freed both.

- **Cause.** The command asked for `--step` only in a live group, or after a committed write. This workflow had ended with no step.
- **Fix.** It asks for `--step` once the workflow has ended, with [one exception](lone-notice-needs-its-step.md).
- **Test.** `RestoreTest.whatEndedWorkflowsHaveLeftIsDecidedOnlyAsMeant` in `e2e`. Before, the second command exited with 0.
- **Cost.** A script that resolves an ended workflow's doubt must name its step.
