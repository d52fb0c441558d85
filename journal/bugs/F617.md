# F617. A key's holder that had moved on took any output

Found by a tester of the operator's tools, a model.

- **How it showed.** `resolve --applied` with no output was accepted for a holder that was cancelled or had carried on. Every sharer in the window then failed for good.
- **Cause.** What sharers read was worked out from the next step, and such a workflow has another, or none.
- **Fix.** `NeededOutput` finds it from the step's id. An ended workflow's state has it under `in_doubt`, for the command line, the console and bulk requests. For a doubt that the state does not show, the command line goes by the present runbooks.
- **Test.** `ClientCommandsTest`, and `BulkGapsTest`, whose case failed without the fix in an earlier form.
- **In bulk.** An item that names a doubt which its state does not show, as of a live workflow that has carried on, is checked by its own step. `BulkGapsTest` was marked as failing until then.
- **Limit.** There is no check once the holder's history has gone, or its step is in no runbook that is kept.
- **Since.** [The leader checks the output](../resolved-outputs.md). If it cannot tell the key, it goes by every keyed step of that tool, so that limit is gone.
