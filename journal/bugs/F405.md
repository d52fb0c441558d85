# F405. A doubt said "its worker did not send it" of a write that was applied

Found by a tester of the fixes.

- **Showed.** A write was applied and got 502. Its resend never left a paused worker, and the tool's window ran out. A person who believed the doubt's reason repeated the write.
- **Cause.** The reason was that of the latest attempt alone.
- **Fix.** It says that an earlier attempt may have been applied, if one may.
- **Test.** `WriteRetryTimeTest.aDoubtAfterAnUnsentResendSaysThatTheWriteMayHaveBeenApplied`, which failed before.
- **Case.** The finder's script holds, 1 run of 1.
