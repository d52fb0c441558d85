# A restart kept an expired history for the rest of its day

Read by the tester of what is stored.

- **How it showed.** Expiry passed over a workflow with an open write. The write was settled, and a snapshot and a restart came before the next round. The history then stayed as long as its id.
- **Cause.** Only the heap said which writes had just been settled.
- **Fix.** A snapshot sets its mark of expiry back to the first such workflow.
- **Test.** The second row of `ExpiryTest#aHistoryThatWasPassedOverGoesOnceItsWriteHasThoughItsIdStays`, which failed before.
- **Cost.** One read at each snapshot for each such workflow, and a longer first round after such a restart.
