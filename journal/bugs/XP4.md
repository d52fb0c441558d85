# XP4: a submit that was led to a maintenance page was never sent again

Found by the tester of the fixes in workers. It came from our fix of [VW4](VW4.md), and was never released.

- **Showed.** A gateway answered `303 /maintenance` for 3 s. The worker asked that page until the deadline had passed.
- **Cause.** Any 303 was taken for proof of a job.
- **Fix.** Only one to the address of a poll, fetch or cancel is (`JobAddresses`).
- **Test.** `ToolCallerTest.butAPageThatIsNoJobsIsNotAskedAgain`, seen failing.
- **Cost.** VW4 remains for a job at any other address, or whose id has no digit. `ToolCallerTest.norDoesItIfTheJobsIdHasNoDigit` is marked.
