# XW4: XW1 remained for a loop in a shared write's arguments

Found by the tester of the last fixes. It was never released.

- **Showed.** As [XW1](XW1.md), where the tool repeats an argument that such a loop has built.
- **Cause.** That fix looked only at the write's tool.
- **Fix.** A keyed write counts as read by a key, with its arguments and the steps that feed them. `KeyDialect` is the shorter for it.
- **Test.** `KeysOfAnUpgradeTest.orWhoseReplyMayRepeatALoopOfItsArguments`, seen failing.
- **Cost.** More workflows keep 76b0e516's written order in their loops.
