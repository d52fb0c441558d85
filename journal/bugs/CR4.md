# CR4. A hedge that overtook its first attempt failed the step (partly open)

Found by the tester of the core.

- **Showed.** The first attempt got 400 as the copy, while its hedge was still open.
- **Cause.** Only an attempt that was ordered earlier excused a status other than 409.
- **Fix.** Any open copy does, by [CR3](CR3.md).
- **Test.** `ConflictTest.aFirstAttemptThatItsHedgeHasOvertakenFailsNoStep`, which failed before.
- **Left.** A 400 for the copy that a lost worker leaves. To excuse it, every true 400 after a fault would be repeated for a whole `timeout`. That was not tried, and `norDoesA400ForTheCopyOfALostWorker` is marked.
