# RC7: a notice that waited for room was sent with other arguments

A tester of the fixes found it. The wait came with the fix of [HE7](HE7.md).

- **Cause.** A `for_each` was confirmed while its doubt's notice was owed, and the notice was then evaluated with the step's rows.
- **Fix.** The step waits for its notice, as a group does.
- **Test.** `LogRoomTest.aNoticeThatWaitsSeesNoMoreStepsThanOneThatDoesNot`, which failed before.
- **Cost.** None, since the next step waited anyway.
