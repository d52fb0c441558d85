# LE2. A shared write's values and deleted definitions stayed on the disk

Found by the tester who followed the others' leads.

- **How it showed.** A write's values were in the store and its snapshot 11 minutes after its history, its window and its namespace had gone. So were that namespace's runbooks, also in the metadata log.
- **Cause.** Expiry only wrote a tombstone over a key's receipt. Programs were swept only when another was logged, and nothing made the metadata group take a snapshot.
- **Fix.** A round by age that has dropped a key or a program rewrites those rows with their blobs, and asks for a snapshot. So does the first round after a start, for what an earlier process left. A program goes once every namespace that used it is deleted. The metadata log is erased after a deletion, and the shelf is compacted after its sweep.
- **Missed at first.** Who had used a program was known only in memory, so after a restart it stayed for 25 hours. From format 5 on, `ProgramUsers` stores that. An earlier store does not say who may still resume a workflow of the program once that history has gone, nor for whom a leader has just logged it, so its programs need 25 hours of records first.
- **Tests.** Four in `ErasedValuesTest`.
- **Cost.** A shard on which keys expire rewrites its unexpired receipts every 8 minutes, if `CopyRoom` allows. Each start brings one more snapshot for each shard.
