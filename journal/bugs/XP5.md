# XP5. The first sharer to run out of patience dropped the older call

A tester saw it in two runs of four, after an edit had replaced a shared job.

- **Showed.** Four workflows with a deadline of 30 s shared a job of 10 s. In three rounds of three, one ended 2.2 to 2.8 s after the others.
- **Cause.** A sharer waits a tenth of the time to its deadline, and then calls for itself. The first to do so ended its search, as any caller does, and so missed the older call's reply. The edit only left less time.
- **Fix.** One that has been let down goes on looking. All four then ended together, in three rounds of three.
- **Test.** `SharedReadsTest.itsReplyStillCountsIfItComesFirst`, which failed before.
- **Wrong guess.** That the replaced job counted as a failed call.
- **Left.** If the older call hangs, the wait for it still costs that tenth.
