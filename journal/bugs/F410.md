# F410. While `apply` undid itself, a DELETE left with no filter

Found by a tester of the fixes. It is what remained of [F616](F616.md) and [N2](N2.md).

- **Showed.** A file moved a filter from a runbook into its tool, and the cluster refused another of its runbooks. Workflows that started during the undo sent the DELETE with no selector.
- **Cause.** The undo put the tool back first, so the new runbook ran on the old tool.
- **Fix.** It goes backwards, and so passes only through states that the `apply` passed through. For that, a runbook's `PUT` takes `allow_unused_args` too.
- **Test.** `RareAnswersTest.anUndoLeavesNoNewRunbookOnAnOldTool` and `UnusedArgumentTest`, which both failed before.
- **Cost.** A write that starts in that moment fails unsent. The parameter also skips the check of `workflow.started_at` in a prepared runbook, which is then not prepared. A node of an earlier release refuses the old runbook, so there the tool still goes first.
- **Case.** The finder's script holds, 1 run of 1. A run before it had too large a heap to get the refusal, and showed nothing.
