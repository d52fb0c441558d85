# F60. `recover` exited with 0 when no group could go on

Found by a tester of the operator's tools, a model.

- **Showed.** With one coordinator of three, each line said "a majority must answer", and the exit code was 0.
- **Cause.** The command printed the outcomes, and never looked at them. The audit trail counted them all as resumed, too.
- **Fix.** It exits with 1 unless every group resumed, and the trail counts only those.
- **Test.** `RareAnswersTest`, which failed before. The trail's count has no test.
- **Case.** It holds.
- **Cost.** None.
