# Saying what refuted a call

An operator saw that a call was discarded, but not why. No tree of forks is stored, so nothing knew which guess it had rested on.

The first plan was to carry `Premises.awaited` from the planner to the attempt. That names the steps that could refute a call, and not the one that did. It also leaves out steps on purpose,
where any arguments would give the same answer.

Instead the planner remembers the guesses under each fork that it starts. As each step is confirmed, it compares them with the real result, and notes the first step that differs on the fork's calls.
Only that step's index is stored, so no guessed value can reach the log. The commit rule never reads it.

A call that is refuted and then needed after all, because the paths rejoin, is not waste and shows no such step. If two guesses under a call were wrong, the earlier is named, even where it alone would have been harmless.
