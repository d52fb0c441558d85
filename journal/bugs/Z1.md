# Z1. After a whole `apply`, a waiting workflow called the new tool

- **Showed.** One `apply` moved a filter from a tool into its runbook. A workflow that was waiting for an approval then sent its DELETE with no filter.
- **Cause.** A workflow kept its runbook, and called each tool as it was now.
- **Fix.** A version that is replaced [keeps the requests](../runbooks-and-their-tools.md) of the tools that stood beside it last.
- **Test.** `OlderRunbookTest`, `RetiredRunbooksTest`, `RequestShapeTest` and `ApplyTest`.
