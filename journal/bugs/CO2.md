# CO2: "Send again" sent nothing, and said nothing

- **Found by** the tester of the console.
- **Showed.** Two writes of a group were in doubt, and the deadline passed while the page was open.
- **Cause.** The dialog knew of a stop only by a cancel or the status `failed`. The second doubt kept the status `in_doubt`.
- **Fix.** It also goes by `halted`, in the states just before and after the resolution. The page learns of it sooner too: see [CO9](CO9.md).
- **Test.** `SideBySideTest.aWriteThatTheDeadlineKeepsFromBeingSentAgainSaysSo`.
- **Cost.** One more request.
