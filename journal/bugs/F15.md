# F15. Expired keys took the room of later history

Found by the second tester of the operator's tools.

- **How it showed.** After a storm of shared writes with large replies, nearly every later workflow got 410 within a minute, with no fault.
- **Cause.** An expired key's receipt stayed in the store's size until RocksDB compacted the index by itself. Each round dropped more history, which freed none of it.
- **Fix.** A node that is over its budget first drops expired keys, compacts their range, moves the survivors out of files that are largely dead, and measures again.
- **Test.** `BudgetTest`. It fails with the fix taken out.
- **Case.** The tester's script passes, 1 run of 1: none of the 200 later workflows got 410. The storm's own history was gone by then, since its live keys had filled the budget.
- **Cost.** A round over the budget flushes and compacts part of the index where that has large values.
