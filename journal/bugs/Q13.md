# Q13. Smaller faults of backups and restores

Found by the tester of the operator's tools, a model.

- **How it showed.** `cancel --all --restored` took a new incident that shared a restored key. A full disk counted as a broken connection, and Ctrl-C left a draft behind.
- **Cause.** The preview went by the doubt, the client took the file's error for the node's, and `finally` does not run on a signal.
- **Fix.** The preview goes by the workflow's own mark. `Attempt` reports the file's error. The draft is deleted on exit. The other rows belong to the restore itself.
- **Test.** `ClusterTest` for the file. The preview has only its case, and the draft was not tested.
- **Cost.** None.

## A token that the backup never knew

`restore` took a token that the old cluster had been given after its backup, so that cluster's workers could reach the new one.

- **The harm that was left.** Old disks are ignored ([S4](S4.md)), and a worker forgets its reads and terms when it hears of another cluster ([Q1](Q1.md)). But it went on repeating a write's unacknowledged success. The restored cluster has the same workflow, and after its own reads may want other arguments under the same write id. It committed that reply for arguments which were never sent.
- **Fix.** A write takes no outcome until a person has cleared it. A worker that has changed clusters reports its earlier successes as unknown. It keeps the attempts, or a surviving old leader could be told that they were not sent. `restore` also dials the config's coordinators for 3 s, and refuses if the backup's cluster answers to the token.
- **What cannot be done.** A token that a stopped cluster got after its backup looks like any new one. It now does no harm.
- **Test.** `RestoreTest.anOldWorkersReplyAboutOtherArgumentsSettlesNothing`, `LostLogTest`, `FounderTest`. Each fails with its part taken out. The old worker's report was not shown on a real cluster.
- **Case.** Before this fix `small-promises` failed in its token row alone, and after it all five rows hold: 1 run each.
- **Cost.** `restore` takes 3 s longer.
