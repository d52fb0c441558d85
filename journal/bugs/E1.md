# E1. An alert that fired during a backup never paged after the restore

Found by the tester who extended the promises checker, a model.

- **How it showed.** Each delivery was a `repeat` of a workflow that answered 404.
- **Cause.** The firing's shard was copied after its answer, and the workflow's before the submission. A missing workflow counted as failed.
- **Fix.** In a restored cluster, a firing from before the restore whose workflow is missing starts it as a possible repeat, which asks a person. A remembered failure is looked at again, so clusters that are already stuck recover. No pause was added to backups, since this covers old ones too.
- **Test.** `WebhookTest`.
- **Case.** `backup-forgets-a-firings-workflow` and `alert-swallowed-after-restore` hold.
- **Cost.** After a restore, an old firing whose workflow's id has expired unseen asks a person once more.
