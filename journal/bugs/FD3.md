# FD3. History went for the arguments of settled writes

Found by the tester of the fix of [LE1](LE1.md).

- **How it showed.** After a hold of 300 large writes, 236 of 550 workflows got 410, on a node that needed 84% of its budget.
- **Cause.** The deleted arguments counted until a compaction, which came only after history had gone.
- **Fix.** A node over its budget compacts them first, if a stored write has been forgotten since it last did.
- **Test.** `StoredWritesTest#theArgumentsOfASettledWritePushNoHistoryOut`.
- **Cost.** At most one more compaction of the open records in each round by budget.
