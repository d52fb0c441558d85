# A job's resent submit that got 409 failed its step

- **Found by.** A tester, a model, as a lead.
- **Cause.** After a lost reply, a submit is sent again with its key. A tool that is still working on the first answers 409, which `JobMachine` took for a final refusal.
- **Fix.** It is sent again until the job's `timeout`, as a write's resend is.
- **Test.** `JobCallsTest.aResentSubmitThatMeetsTheFirstIsSentOnceMore`, which failed before.
- **Cost.** At a tool that answers every known key with 409, the read waits out its `timeout` before it is retried with a new key.
