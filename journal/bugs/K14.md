# K14. A deposed keeper renewed its own lease

Found by the project's own journal, simulator and tests.

- **Showed.** Simulator seed 6620355: two calls were open on a limit of one.
- **Cause.** A stale ledger tied a lease to a seat that its successor never knew of. A new keeper also took its own lost seats for the whole cluster.
- **Fix.** `Vouching` grants nothing to a node with a new seat until the keeper's log has made a round. No seat, on any node, counts as cover until it has made a round since the newest keeper began.
- **Test.** `DeposedKeeperTest`; each case fails with its half taken out.
- **Cost.** A round before a tool's first lease, and one for each seat after each election.
- **What went wrong.** An idle gate went silent while its seats were unproved, so the ledger never became sure. And a gate that was told to drop an orphan did not say so for 2.5 s. Existing tests caught both.
