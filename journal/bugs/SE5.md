# SE5. A `never_guess` value rode on a wrong guess

Found by the tester of serial equivalence.

- **Showed.** Bob's workflow guessed the user Alice, really fetched her token, and sent it to the next tool.
- **Cause.** The mark kept a value from being predicted. A fork's real reply is no prediction, so later forks got it.
- **Fix.** In `GuessingRules`, a step that sends a marked value waits until its source rests on no guess.
- **Test.** `NeverGuessTest.aMarkedValueThatAWrongGuessFetchedGoesNoFurther`, which failed before.
- **Cost.** That step starts later, also when the guess is right. The fetch itself still starts early.
