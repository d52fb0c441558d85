# F59. A settled workflow outstayed its history

Found by a tester of the operator's tools, a model. It came with [O6](O6.md)'s fix.

- **Showed.** With `history: 10s`, a workflow whose notice had been held was still served 10 minutes after the notice was sent.
- **Cause.** Expiry passes over a workflow with a write, and looked again only when its id was due, a day after its end.
- **Fix.** The store notes each ended workflow whose write goes, and the next round looks at those.
- **Test.** `ExpiryTest`. It fails with the fix taken out. The finder's script holds at 08910d2d, 1 run of 1.
- **Cost.** The note is in memory. A replica that takes a snapshot and restarts before that round still waits for the id.
