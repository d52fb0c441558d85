# TO3. A replica whose move could not end had no budget

Found by the tester of the operator's tools. The fix of [RE3](RE3.md) caused it.

- **How it showed.** A newcomer died as a move began. The node that the shard was leaving reached 283 MiB on a budget of 100.
- **Cause.** A leaving replica was exempt for as long as its move lasted.
- **Fix.** It counts again once it has grown by a fortieth of the budget. The tester's case now stays at 95 MiB.
- **Not chosen.** Bounding it at once by its share. It would drop history just before it sends that to a node with room.
- **Test.** `BudgetTest#oneWhoseMoveDoesNotEndCountsAgain`.
- **Cost.** A node that is over its budget drops history in a long move.
