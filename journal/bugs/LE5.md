# LE5: a notice with no worker looked delivered

Found by the tester of the others' leads. A pool's only worker was dead, and for ten minutes a failed workflow listed nothing in `undelivered_notices`.

- **Cause.** A notice counted as troubled only once an attempt had failed, or under a hold.
- **Fix.** It is also shown as `sending` while no worker can take it, and once it has queued at its tool's limit for a second.
- **Test.** `PostscriptTest.aNoticeThatCannotLeaveIsShown`, whose three stories failed before.
- **Cost.** None.
