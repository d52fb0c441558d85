# planner. A planner's exception ended its shard's term

Found by a review of the decision core.

- **Showed.** See [C1](C1.md): every leader of the shard threw, through cancels and restarts.
- **Cause.** The planner ran inside the leader with no fence.
- **Fix.** `RationedLookahead` catches what it throws, but for a failure of the store, and that workflow goes on without guesses. The node logs it, and the simulator still fails on it.
- **Test.** `FailingPlannerTest`.
- **Cost.** None known.
