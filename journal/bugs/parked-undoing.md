# A workflow that was parked while undoing ended with two wrong answers

- **Found by.** A million seeds of the simulator, three for each. Both need a bug that parks the workflow.
- **The wrong status.** A cancel with `undo` ended as `failed`, if the workflow was parked while it owed `on_end`. `ParkedRun` had its own rule for the status,
  and passed over the one in the owed notice. It now shares `Lifecycle` with `Run`.
- **The wrong item.** The last undo of a list's item was shown with no index, so as the first item's. `ParkedRun` numbered only the members of groups.
- **Tests.** `UndoingTest.oneThatIsParkedAfterItsLastUndoStillEndsAsCancelled` and `aParkedWorkflowSaysWhichItemItHasUndone`.
