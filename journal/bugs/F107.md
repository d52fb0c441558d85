# F107. A power cut can take the name of a backup that was reported as saved

A lead of the tester of disks, a model. Another model followed it.

- **How it showed.** By reading. Only the hidden `.part` file might have been left.
- **Cause.** `backup` synced the file, and not its directory after the rename.
- **Fix.** It syncs both before it says "Saved".
- **Test.** `BackupSyncTest`, which failed without the fix. It watches the sync, and cuts no power.
- **Case.** It has none.
- **Cost.** One more sync.
