# P3. A keeper that woke from a pause made tokens

Found by the promises checker.

- **Showed.** A write left 1 s after the last, at a tool that takes one every 8 s.
- **Cause.** The old ledger filled its bucket for the pause, and lent to its own gate.
- **Fix.** As [K8](K8.md): a deposed keeper can commit nothing, and so lends nothing. Older formats use an empty round for that.
- **Test.** `RateThroughFaultsTest.aKeeperThatWakesFromAPauseLendsNothing`, which fails with that taken out. The original case holds.
- **Cost.** As K8.
