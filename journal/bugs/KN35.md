# KN35: a write stayed in doubt although its only attempt's refusal was known

It was a stated limit, with no reason given.

- **Cause.** A worker called every answer after the time-out unknown, unless it was a success. So even a 429 was left to a person.
- **Fix.** A late answer that asks for another try, such as a 429 or a status under `not_applied`, is passed on, and the leader sends the write again. It already did so for a sender that had been silent.
- **What the fix broke.** A tester saw a cancel or a deadline then withdraw the write and free its key, against promise 2. The write now stores that its refusal was late, in format 5, and stays in doubt if it is stopped. Until that format, the leader takes such an answer for unknown. A later tester found the same after a step's own `timeout` (ND3), which now counts too, from format 5. Each story of a 429 in `LateRefusalTest` failed before its fix.
- **Test.** `LingeringTest.aLateAnswerThatAsksForAnotherTryIsPassedOn` failed before. `StopAndHoldTest.aLateAnswerThatAsksForAnotherTryNeedsNoPerson` has the leader's half, which held.
- **Cost.** None.

## A late final refusal has no fix

After a late 400 there are four things to do, and promise 2 allows only the last.

| Option | Why not |
| --- | --- |
| Fail the write | A doubted write never fails, and keeps its key. Sharers may have carried on past the doubt, and a person may be acting on its notice. |
| Complete it | It was not applied. |
| Send it again | The tool has refused these bytes for good, so the same choice comes back. |
| Keep the doubt, with the refusal as its reason | This is what it does. |
