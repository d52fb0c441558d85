# F104. A newcomer that falls behind as it is admitted holds its change open for good

Found by a second reading of [O1](O1.md)'s fix, by a model.

- **How it showed.** A newcomer had caught up, lost its log while the members were asked, and then only answered that it was busy. The change never ended. No other could begin, and the leader refused every farewell.
- **Cause.** Ratis gives up only on a newcomer that is silent, and `Steps` waited for Ratis.
- **Fix.** A newcomer that is not in the log 5 s after its admission is given up, and the move is tried again.
- **Test.** `ChangeNeedsAMajorityTest.aNewcomerThatFallsBehindAsItIsAdmittedIsGivenUp`, which failed without the fix.
- **Case.** It has none.
- **Cost.** None.
