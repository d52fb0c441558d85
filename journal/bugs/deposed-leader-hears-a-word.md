# A deposed leader threw on a word about its successor's workflow

The simulator woke a paused leader whose store already held the next term's entries. It was asked to resolve a sharer that only the store knew, and threw. No answer could have left it.

- **Fix.** `OutputReaders` allows for such a workflow. The answer waits for a commit that never comes.
- **Test.** `SharedKeyTest.deposedLeaderGivesNoAnswerToAWordOnItsSuccessorsSharer`, which threw before.
