# J1. "Send again" sent nothing

- **Showed.** A keyed write with `on_doubt: continue` was in doubt, and its workflow had completed. The console's "Send again" closed as a success, and nothing was sent.
- **Cause.** A write whose step has moved on is never sent again, since it would be out of order. The console knew that only of a cancelled workflow. One past its deadline had the same fault.
- **Fix.** A doubt says whether its write is `halted`. The dialog then offers "Record as not applied", and says how to make the write.
- **Test.** `TruthTest`, in Chromium: `aDoubtThatOutlivesItsWorkflowIsOnlyRecordedAndThenSaysByWhom` and `pastItsDeadlineAWriteIsNotOfferedForSendingAgain`.
