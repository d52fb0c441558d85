# An early read's `Retry-After` could be lost during an upgrade

Found by reading, after a tester had once seen a call during a pause. That this was its cause is not shown.

- **Cause.** Format 3 logs only the pause of the step whose turn it is. An early read's was kept by its worker alone, for two minutes at most.
- **Fix.** No read starts early until the cluster has format 4. The limit that had been added to promise 5 is gone.
- **Test.** `HeldPauseTest.inTheThirdFormatNoReadIsEarlySoEachOutlastsItsLeaderAndItsWorker`, which failed before.
- **Cost.** An upgraded leader runs workflows at the serial pace until an upgrade from `467f7b0b` has ended.
