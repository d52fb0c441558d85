# VO4: `up` exited with 1 once the first coordinator had been removed

Found by the tester of the operator's tools. 76b0e516 has it too.

- **Showed.** After `members remove c0` and `down`, `up` waited two minutes for the workers' token, in a cluster that was well.
- **Cause.** It asked only the first coordinator, which is no member and never has a current catalog.
- **Fix.** It asks each in turn.
- **Test.** `RemovedFounderTest`, seen failing.
- **Cost.** None.
