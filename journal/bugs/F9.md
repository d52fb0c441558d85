# F9. A deposed leader answered 429 to the repeat of an accepted submission

Found by the second tester of the core.

- **Showed.** After a pause of 1 to 2 s, 3 and 4 of 8 repeats were refused.
- **Cause.** That refusal left without a round of the log.
- **Fix.** It waits for a round, though for no namespace's backlog.
- **Test.** `SubmissionCheckTest.aLeaderThatMayBeDeposedRefusesNothingAsOverloaded`. It failed before. The finder's script holds.
- **Cost.** A 429 takes a round, which refusals share. A leader that cannot commit answers 503 instead.
