# FD2. A growth still pushed history out, through the receipts of shared keys

Found by the tester of the fix of [RE3](RE3.md).

- **How it showed.** 95 of 400 workflows got 410 within 11 s of a growth from 1 shard to 4.
- **Cause.** The parent gave up only the histories that had moved. Its copies of receipts, ids and alerts counted beside the children's.
- **Fix.** Those go too, before any history.
- **Test.** `GrowthFactsTest#theReceiptsThatHaveMovedPushNoHistoryOut`.
- **Missed at first.** A receipt that may be displaced is copied to every child, since its name does not tell its owner. Those copies still counted. Now each counts only in the shard that its name hashes to: see `SpareReceipts`. The test's second row failed before that.
- **No more such copies.** From format 5 on, such a receipt names its key, and goes only where that does. `GrowthFactsTest#aReceiptThatNamesItsKeyGoesOnlyWhereThatDoes` and the simulator check that.
- **Older receipts.** Such a record looks the same whether its name is the hash of a key, or that of a forgotten key and its holder. To leave it out of the wrong child would repeat a write, so every child still gets it. Each node now sums those copies for its own shards first, and abandons the growth if they would pass a twentieth of its budget, which the advised disk has to spare. `GrowthFactsTest#theCopiesOfOlderReceiptsMustFitTheAdvisedDisk` checks that sum, and the next test compares it with the files.
- **Not chosen.** Charging the copies to the budget, which pushes history out. And asking another shard for a displaced receipt, which would put a new message on the path of writes.
- **With the fix taken out.** Three cases of `GrowthFactsTest` fail without the sum of the older receipts. No test ran the abandonment, so `NewShardFounderTest` is new, and fails without it. The earlier parts of the fix were not taken out.
- **Cost.** One compaction of each parent's index, on a node that is over its budget. A growth reads all receipts once more, and may have to wait for older ones to expire.
