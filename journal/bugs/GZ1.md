# GZ1: last chances that succeeded took those of the pages behind them

Found by the tester of [GX2](GX2.md)'s fix, which caused it. It was never released.

- **Showed.** Amid a storm of 429s, up to 17 of 35 healthy pages got no attempt before their deadline. Before [XR5](XR5.md)'s fix it was 31.
- **Cause.** A call past the limit counted if it succeeded, but not if it got 429. A few such successes made the tool look merely full.
- **Fix.** Neither outcome counts in that comparison.
- **Test.** `RefusedWorkflowTest.lastChancesThatSucceedTakeNoneFromThoseBehindThem`, seen failing. The tester's case lost none in four runs, and GX2's still holds. No tester has run this fix.
- **Cost.** None seen.
