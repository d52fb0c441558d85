# CO4: a resume's timeline listed writes that it did not make

- **Found by** the tester of the console.
- **Showed.** Members of a `together` that had succeeded before the resume appeared, with a wait longer than the workflow.
- **Cause.** Inherited steps were told by when they were confirmed, and such a member is confirmed again with its group.
- **Fix.** They are told by their turn and their reply.
- **Test.** `SideBySideTest.aResumesTimelineHasOnlyItsOwnWrites`.
- **Cost.** None.
