# Q4. A restore dropped history

Found by the tester of the operator's tools.

- **How it showed.** 25 to 38 of 480 restored workflows got 410, on nodes that ended within their budgets.
- **Cause.** The founder starts with every shard, and applied its budget to them before they had spread.
- **Fix.** In a restored cluster the budget waits while groups lack copies. It also waits while a configured node has yet to join or a move is due, as long as 1 GiB is free.
- **Test.** `RestoreSpreadTest`, `BudgetTest`. Both fail with the fix taken out.
- **Case.** `restore-drops-history` holds, 1 run of 1.
- **Cost.** In a cluster that was once restored, a move that is stuck lets a node pass its budget, down to that reserve.
