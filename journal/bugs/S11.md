# S11. A sweep deleted a program that its own batch had logged

Found by a review of the replication, store and coordinator code.

- **How it showed.** In the store alone: a live workflow had no program, which every later leader would fail on.
- **Cause.** The hourly sweep read the database, which lacked the batch's earlier facts.
- **Fix.** It spares every program that the batch has logged or started a workflow with.
- **Test.** `ProgramsTest`. It fails with the fix taken out.
- **Case.** It has only a patch with a test of the store. That test passes, 1 run of 1.
- **What went wrong on the way.** The test first passed without the fix, because an earlier sweep had already taken the program. Its times were corrected.
