# UC3. A stopped coordinator's guess failed another workflow's read

Found by a tester of the fix of [CR3](CR3.md) that [UC1](UC1.md) undid.

- **Showed.** A search took 12 s, and answered 400 to a copy of a running query. After a SIGTERM of one coordinator, 2 of 24 new workflows failed on its wrong guesses, and 3 of 18 on their own preparations. None failed without the fault, or at a tool that answers 409.
- **Cause.** That fix believed a guess for only 3 s after its node's last report, though the worker kept the call open. A new leader also took a workflow that was submitted in its term to have made no earlier call.
- **Fix.** Workers name the reads that they still have open, so a new leader can be [asked about copies](../asked-about-copies.md).
- **Test.** `CopiesAcrossShardsTest.aNewLeaderAnswersForTheDroppedGuessOfTheLastOne`.
