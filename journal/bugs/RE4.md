# RE4. At a growth's switch, a namespace far under its quota got 429

Found by the tester of growth and marks.

- **How it showed.** About 3% of submissions across four growths were told that some shards had not counted their workflows.
- **Cause.** The number of shards rises at the switch, before any child has sent a count.
- **Fix.** `SplitCount` stands for a parent and its children until each has counted: the parent's count from its sealed term, plus whatever has changed in those that have reported. It mends [LE3](LE3.md) too.
- **Not chosen.** Sending the number of shards with each count. That is exact, but needs a new format. Instead a parent's count is new if its term is later than the one that was sealed, or if it keeps being repeated.
- **Test.** `LiveCountsTest#acrossAGrowthEachWorkflowCountsOnce`.
- **Cost.** A node that hears of the seal only after a parent's new count may count too few, until the children report.
