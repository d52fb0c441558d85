# RE3. An abandoned growth pushed out history

Found by the tester of growth and marks.

- **How it showed.** A growth was cancelled while a node was 8 s behind. 45 of 400 workflows that fitted the budget then got 410.
- **Cause.** The budget was waived while the metadata said that a growth was under way, but each child is emptied later, by its own log. In between its copy counted, and the parents paid.
- **Fix.** The waiver is gone. Only shards that are in use, placed on the node, and past the latest growth that it has seen end count. That also covers a replica that is moving away.
- **Elsewhere.** A growth that succeeded pushed history out too, which the manual admitted. A node over its budget now first drops the parents' copies of all that has moved. The first form of that dropped only histories: see [FD2](FD2.md).
- **Tests.** `GrowthFactsTest#theCopyOfAGrowthPushesNoHistoryOut`, `BudgetTest#aShardThatIsLeavingPushesNothingOut`.
- **Cost.** After a growth, a node over its budget walks each shard's endings once for each start.
