# UC6. A right guess's 400 failed its step

Found by a tester of the fixes.

- **Showed.** A guess met another workflow's real call, and got 400 as its copy. It proved right, and its workflow failed, though that call had long ended. `serial` paged.
- **Cause.** A rejection counted whenever its arguments were real.
- **Fix.** A rejected guess waits for its turn, and is asked again then.
- **Test.** `ConflictTest.aRightGuessThatWasRejectedIsAskedAgainInItsTurn`.
- **Cost.** A true 404 takes one call more, and guessing saves no time on it.
- **Not covered.** A rejected early read that rests on no guess still counts.
