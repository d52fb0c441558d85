# K8. A restart of every coordinator refilled each bucket

Found by the project's own journal, simulator and tests.

- **Showed.** Two more pages left at once from a bucket that earns one an hour.
- **Cause.** Levels lived only in the nodes' leases.
- **Fix.** `Lending` lets a ledger lend only what its shard's log counts as spent. Rare tokens are logged one by one. For faster tools the log holds a short leave to lend, and the next keeper starts empty.
- **Test.** `RateThroughFaultsTest`, which fails with that taken out. The original case holds.
- **Cost.** Format 3. A round of the log for each rare token, and up to five facts a second for a busy tool. After a change of keeper, a fast tool gets no new token for up to 0.8 s, and has no burst until it refills.
- **What went wrong.** After `max_burst` was lowered, the logged time kept each new bucket empty for hours. A tester of the fixes read that in the code, and a test showed it.
