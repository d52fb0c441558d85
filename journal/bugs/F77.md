# F77. A new keeper forgot how long a token was held

Found by the promises checker, and traced by a tester of the fixes.

- **Showed.** With syncs of 1.2 s and a clean stop, writes that should be 4 s apart came 1.5 to 3.3 s apart.
- **Cause.** A write holds its token while its intent commits, and only its keeper's memory kept the bucket from filling. The log ran 1 s ahead of that, and a slower log fell behind.
- **Fix.** While a rare token is lent, the log runs a whole lease ahead, and a second entry takes that back once the token is spent. A new keeper raises such a bucket to empty as soon as every shard's leader has said what it holds.
- **Test.** `LateTokenTest.alsoIfItsKeeperChangesJustThen`, which failed before.
- **Case.** The finder's script holds, 1 run of 1.
- **Cost.** Two log entries for each rare token, not one. A change of keeper while a token is lent costs its bucket up to 15 s of filling.
- **Wrong guesses.** Having each node tell the new keeper when it last spent a token fails if that node is the one that stopped, as in the finder's case. The first try had no raise to empty, and the next call came 5 s late.
- **No fix is possible** for a worker that stalls between its last look at the clock and sending. Like the network, it can bring two calls closer together.
