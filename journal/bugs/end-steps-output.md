# Large outputs of `end` steps ended coordinators

- **Showed.** 2,000 workflows reached an `end` step with an output of 3.8 MB at the same moment. Two of three coordinators of 1 GiB ran out of memory. A heap dump had 230 such outputs, each held by a `Prefix`.
- **Cause.** The step gave its room back when it was committed, and the workflow then queued for room again to log its end, behind all the other steps. Meanwhile it kept the output. A new leader loaded every such output at once.
- **Fix.** Like any step's output, it is held only until the store has it, and is read again when the workflow's end has room.
- **Test.** `LogRoomTest.theOutputOfACommittedEndStepWhileItsWorkflowWaitsToEnd`. The older story stalled the log, so no step ever gave its room back.
