# S5. A backup copied a rotten file

Found by a review of the replication, store and coordinator code.

- **How it showed.** `backup` and `restore` succeeded, and the restored shard was then lost.
- **Cause.** The zip's checksums were taken over the damage.
- **Fix.** The leader checks each file as in [D3](D3.md) before it sends the last piece. Damage fails the backup, and that replica refills, so the next backup is sound.
- **Test.** `RottenStoreTest`, `DamageTest`. Both fail with the fix taken out.
- **Case.** `backup-of-a-rotten-file` holds, 1 run of 1.
- **Cost.** A backup reads each file twice.
