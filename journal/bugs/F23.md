# F23. A shared read crossed dialects

Found by a tester of the fixes.

- **Showed.** A new workflow took the output that an older workflow's rules had given, and paged on it.
- **Cause.** The fix of [U3](U3.md) lets one tool mean two things, and a shared read was named by the definition alone.
- **Fix.** The name includes the dialect.
- **Test.** `SharedReadsTest.workflowsThatReadTheToolsExpressionsDifferentlyShareNothing`. The original case holds.
- **Cost.** Workflows from before and after an upgrade share no call.
