# `explain` blamed a guess that was right

Found by a review of the product in use, by a model.

- **Showed.** A step ran on a right guess in 29 of 30 workflows, and `explain` said that its guess was right 0% of the time. Another step read a fresh id from the same reply.
- **Cause.** Each reader's part of a reply is guessed by itself, but the statistics gave only a step's hardest part.
- **Fix.** They list each part, and `explain` looks up the one that the reader uses.
- **Test.** `CommandLineStories.explainBlamesOnlyTheStepWhoseOwnGuessIsWrong`.
