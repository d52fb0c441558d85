# LE7: an ended workflow listed only one of its doubts

Found by the tester of the others' leads, and by the console's as CO7. An `at_once` carried on past four doubts with shared keys. `doubts` had one, and the hidden ones held their keys.

- **Cause.** A leader's answer has room for one doubt that no step waits for.
- **Fix.** If it has one, the API asks again (`Request.Get.leftDoubts`). The leader gives them all at one moment, in the records of a group that waits, with each item's `index`. A leader of the last release gives the plain state again, so one is shown until it is upgraded. For an ended workflow, `forkline resolve` still needs only the step and the attempt.
- **Wrong guess.** That it needs a new component in the answer, and so a new format. With the next format, a list in `Reply.Remarks` should replace the second request.
- **Test.** `GroupDoubtsTest.anEndedWorkflowListsEachDoubtThatHoldsAKey` in `api`, which failed before.
- **Cost.** One more round of the log for such a workflow's state.
