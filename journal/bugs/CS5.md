# CS5: a doubted write's tool time is lost with its leader

**Found by** a model that tried the console in Chromium.

**Cause.** Only the leader's memory had it, and only for the last attempt.

**Fix.** The write's state has the time of its attempts that ended with no success. So earlier ones no longer count as waiting.

**Test.** `FiguresTest.aWritesToolTimeOutlastsTheLeaderThatDoubtedIt`.
