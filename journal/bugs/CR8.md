# CR8. One hung shared call failed every waiting workflow at its deadline

Found by the tester of the core.

- **Showed.** Five workflows with a deadline of 20 s waited for another's hung call, and never made their own.
- **Cause.** Only the step's `timeout` and `retry_for` bounded that wait.
- **Fix.** It also ends after a tenth of the time to a deadline, like other waits that no serial run makes.
- **Test.** `SharedReadsTest.anothersHungCallTakesATenthOfTheTimeToADeadlineAtMost`, which failed before.
- **Cost.** Workflows with a short deadline share fewer slow calls.
- **Polls.** Such a wait also moves a poll's end, or the poll would have one round: `SharedReadsTest.andNoneOfAPollsTime`.
