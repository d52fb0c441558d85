# Backups that were not whole replaced all the whole ones (fixed)

- **Found by** a tester, on real processes with two S3 servers.
- **What happened.** The schedule had no endpoint, and one coordinator was restarted with another server in `AWS_ENDPOINT_URL`, as in a move. Its shards went there. The cluster showed each backup as whole, with no warning, and deleted the older ones. After `keep` backups, `restore` found no whole backup.
- **Cause.** The metadata group's leader took each uploader's word that its chunks were in the bucket.
- **Fix.** Before it writes the index, it makes a restore's own check that every chunk is there. Otherwise the try fails, and nothing is deleted. That costs one more listing and one more GET for each shard. It also catches a server that loses what it has confirmed during the backup.
- **Test.** `UploadTest.whatWentToAnotherServerMakesNoBackup`.
