# GO1: after a restore, a resume repeated a member that had failed by the backup

Found by the tester of the operator's tools, in a random load. 76b0e516 has it too.

- **Showed.** In the backup, one member of a group had failed and another was being retried. The old cluster's resume then paged the first. After the restore, the second got `send_rest`, and a resume paged the first again, with nobody asked.
- **Cause.** [RS2](RS2.md)'s fix knew only the members that were open or had been stopped. A failed one is no later write either, and a resume sends it.
- **Fix.** A member that failed before the restore counts as unasked, for the resume and for the warning in the error. That goes by its record's time, so nothing new is stored.
- **Test.** `UnaskedMemberTest.oneThatHadFailedByTheBackup` and `oneWhoseFailureIsTheLastThatTheBackupHas`, seen failing. A third guards against asking without need.
- **Wrong guess.** We expected the same of a member that was being retried, and is then held until the deadline. A restore puts it in doubt even under a hold.
- **Cost.** Such a resume asks about each of its writes. After a clock's lead has been ended in a restored cluster, so does the resume of any failed group, until the time has caught up with the restore.
