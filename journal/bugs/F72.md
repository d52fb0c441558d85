# F72. A stale early read got its copy rejected

Found by a tester of the fixes. It is what remained of [F56](F56.md).

- **Showed.** An early read was too old at its turn, but still open. The tool answered 409 to the new attempt, which failed the step.
- **Cause.** Only a hedge counted as a copy.
- **Fix.** Any two attempts that are open together do, adopted ones too. The copy is sent again after a pause that does not count.
- **Test.** `RetryTimeTest.aCopyThatIsRejectedBesideAStaleEarlyReadIsSentAgain`, which failed before.
- **Case.** The finder's script holds, 1 run of 1.
