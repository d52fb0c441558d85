# Q13. Smaller faults of backups and restores

Found by the tester of the operator's tools, a model.

- **How it showed.** `cancel --all --restored` took a new incident that shared a restored key. A full disk counted as a broken connection, and Ctrl-C left a draft behind.
- **Cause.** The preview went by the doubt, the client took the file's error for the node's, and `finally` does not run on a signal.
- **Fix.** The preview goes by the workflow's own mark. `Attempt` reports the file's error. The draft is deleted on exit. The other rows belong to the restore itself.
- **Test.** `ClusterTest` for the file. The preview has only its case, and the draft was not tested.
- **Case.** `small-promises` passes its check of the preview. It still failed in three checks of the restore: the changed token, the hold of the backup, and `--send-rest` for a sharer. The last was mended afterwards (`LastingDoubtTest`), and the case was not run again.
- **Cost.** None.
