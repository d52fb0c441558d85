# S10. Expired history stayed in a quiet shard's logs

Found by a review of the replication, store and coordinator code.

- **How it showed.** A deleted namespace's input was in all three Raft logs ten minutes after it had expired.
- **Cause.** Snapshots were counted only in entries and bytes, and an open segment was never purged.
- **Fix.** A replica that has dropped history closes its segment, asks the leader for an empty entry, and takes a snapshot there. The usual purge does the rest. Expiry also compacts the open records, where writes' arguments were, and runs every 8 minutes, so that all of it fits in ten.
- **Test.** `ErasureTest`. It fails with the fix taken out. `ExpiryTest` checks the store's signal.
- **Case.** `expired-history-on-disk` holds, 1 run of 1.
- **Cost.** At most one more snapshot a minute for each shard, and one more reach into Ratis's private parts. The log stays while an absent replica may need it.
