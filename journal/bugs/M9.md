# M9. History went while the node was far under its budget

Found by the tester of the replicated core.

- **How it showed.** One large workflow, and its shard's small ones, got 410 after a minute with 57 MiB of 1 GiB in use.
- **Cause.** Each shard had an equal share of the budget, whatever the others used.
- **Fix.** Nothing goes for space while the sum fits. Past that, the largest shards shrink to the one size at which it does.
- **Test.** `BudgetTest`. It fails with the fix taken out.
- **Case.** `history-goes-under-budget` holds, 1 run of 1.
- **Cost.** One shard can now be nearly as large as the budget, and so can its snapshot.
