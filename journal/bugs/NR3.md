# NR3. A cancelled guess's job failed its copy

Found by a tester of the fixes of reads.

- **Showed.** A read got 400 while a guess ran the same job. The guess was refuted and cancelled, and the read was never sent again.
- **Cause.** A worker reports a cancelled job as rejected, and copies that are rejected excuse nothing.
- **Fix.** `RequestCopies` is told what the call is told: that the attempt was dropped.
- **Test.** `ConflictTest.aCopyThatWasCancelledAtItsToolExcusesARejection`.
- **Cost.** One more call.
