# LE1. A node just over its budget dropped nearly all its history

Found by the tester who followed the others' leads.

- **How it showed.** A node passed a budget of 64 MiB by 1 MiB, and kept 4 MiB.
- **Cause.** Expiry turned a share of the bytes into that share of the workflows. The oldest were the largest, as after an incident.
- **Fix.** It counts each history's bytes as it drops it, and stops a tenth under the budget. A history from before format 4 counts with its uncompressed size, so a round may drop too little of those, and the next drops more. What has expired and only waits to be thinned no longer counts against other shards.
- **Test.** `BudgetTest#littleMoreThanTheExcessGoesThoughTheOldestAreTheLargest`, in both formats.
- **Cost.** One more read for each history that goes for the budget.
