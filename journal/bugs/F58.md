# F58. One wrong clock dated a backup

Found by a tester of the operator's tools, a model.

- **Showed.** A backup was asked of a starting node whose clock was 30 days fast. After its restore a new alert's page was in doubt, as if the alert were older.
- **Cause.** The time was read before the node had agreed on it, and [D5](D5.md)'s fix dates no restore before its backup.
- **Fix.** It is read once every shard has a leader, and a node that has still not agreed answers 503.
- **Test.** `BackupTest`. It fails with the check taken out.
- **Case.** `backup-dated-by-a-wrong-clock.mjs` held at b2f26955: the backup had the right date, and the new alert paged.
- **Cost.** None.
