# LE2. A shared write's values and deleted definitions stayed on the disk

Found by the tester who followed the others' leads.

- **How it showed.** A write's values were in the store and its snapshot 11 minutes after its history, its window and its namespace had gone. So were that namespace's runbooks, also in the metadata log.
- **Cause.** Expiry only wrote a tombstone over a key's receipt. Programs were swept only when another was logged, and nothing made the metadata group take a snapshot.
- **Fix.** A round by age that has dropped a key or a program rewrites those rows with their blobs, and asks for a snapshot. So does the first round after a start, for what an earlier process left. A program goes once every namespace that used it is deleted. The metadata log is erased after a deletion, and the shelf is compacted after its sweep.
- **Limit.** Who used a program is known only in memory, since to store it needs a new format. After a restart the program goes 25 hours after its last use, now on a quiet shard too. That goes by a time at which the replica had applied its whole log, since entries that it has yet to apply may rely on the program.
- **Tests.** Three in `ErasedValuesTest`.
- **Cost.** A shard on which keys expire rewrites its unexpired receipts every 8 minutes, if `CopyRoom` allows. Each start brings one more snapshot for each shard.
