# SE6. A `*` in a `never_guess` path marked nothing

Found by the tester of serial equivalence.

- **Showed.** Under `items.*.id`, Bob's workflows sent Alice's id.
- **Cause.** `NeverGuess` took the star for a key.
- **Fix.** It stands for every item or member. Refusing it would have broken stored tools.
- **Test.** `NeverGuessTest.aStarStandsForEveryItemOrMember`, which failed before.
- **Cost.** None.
