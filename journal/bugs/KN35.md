# KN35: a write stayed in doubt although its only attempt's refusal was known

It was a stated limit, with no reason given.

- **Cause.** A worker called every answer after the time-out unknown, unless it was a success. So even a 429 was left to a person.
- **Fix.** A late answer that asks for another try, such as a 429 or a status under `not_applied`, is passed on, and the leader sends the write again. It already did so for a sender that had been silent.
- **What must stay.** A late final refusal, such as a 400, could only be settled by failing the write. Promise 2 says that a doubted write never fails and keeps its key, and sharers may have carried on by then. To send it again would get the same answer. So that doubt stays, with the refusal as its reason. To end it takes a change of that promise.
- **Test.** `LingeringTest.aLateAnswerThatAsksForAnotherTryIsPassedOn` failed before. `StopAndHoldTest.aLateAnswerThatAsksForAnotherTryNeedsNoPerson` has the leader's half, which held.
- **Cost.** None.
