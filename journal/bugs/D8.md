# D8. A leader that cannot read its snapshot sends it for ever

Found by the tester of disks, a model.

- **How it showed.** It began the transfer some 200 times in a minute, and blamed the follower.
- **Cause.** `Sender` took a failed read for the follower's failure.
- **Fix.** A read that keeps failing, as `Sectors` judges it, is damage. The leader sets its files aside, and another sends the snapshot.
- **Test.** `RottenSnapshotTest.aLeaderThatCannotReadItsSnapshotGivesWay`, which failed without the fix.
- **Case.** `disks/unreadable-snapshot-is-sent-for-ever.mjs` broke, then held. It broke while the scrub still stopped a replica at once, before the leader had anything to send: see [D2](D2.md).
- **Cost.** None beyond the 3 s of reading again.
