<<<<<<< HEAD
# A deposed leader threw on a word about its successor's workflow

The simulator woke a paused leader whose store already held the next term's entries. It was asked to resolve a sharer that only the store knew, and threw. No answer could have left it.

- **Fix.** `OutputReaders` allows for such a workflow. The answer waits for a commit that never comes.
- **Test.** `SharedKeyTest.deposedLeaderGivesNoAnswerToAWordOnItsSuccessorsSharer`, which threw before.
||||||| 60528240 (Set the unreleased features and speed work aside)
=======
# A deposed leader threw on a word about its successor's workflow

Seed 50210205 of 559f4689 woke a paused leader whose store already held the next term's entries. It was asked to resolve a sharer that only the store knew, and threw. No answer could have left it.

It now refuses that word, and the refusal waits for a commit that never comes. `SharedKeyTest` has the story.

Seeds 50085696 and 50414967 were the oracle's fault. It knew the turn that follows a lock by its time alone, and two leaders' clocks gave a later turn the same time. Only a turn with no reply before it is now taken so.
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
