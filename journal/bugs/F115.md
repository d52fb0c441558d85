# F115. A step's `timeout` discarded the `Retry-After` of a job's poll or a later page

Found by a tester of the core.

- **Showed.** A poll, or page 2, got 429 with `Retry-After: 12`. With a step `timeout` of 2 s, the read was made again from about 2.3 s on. With the same 2 s as the tool's `timeout`, nothing was sent in the pause.
- **Cause.** Only the open call knew the pause. `ReadOverdue` carried none, so `Call.onOverdue` ended the attempt with a pause of 0. The fix of F6 covers only the tool's time-out.
- **Fix.** The call tells its desk, and `ReadOverdue` carries what is left. The leader heeds it like any other, and still has the job cancelled. The desk keeps it for a new leader, whether or not the read has ended.
- **Test.** `JobStories.aPollsRetryAfterOutlastsItsStepsTimeout`, which was expected to fail. `OverduePausesTest` and six cases of `HeldPauseTest` need the new event and field, so they were not run without the fix. On real processes, with a pause of 6 s, the job and the list began again after 2.3 s before, and after 6.1 s now. One more run gave 21 s by the mock's wall clock for a workflow of 7 s, so the mock was given a monotonic one.
- **Cost.** A field of format 3, which an older coordinator is not sent: under such a leader the retry is as early as it was. A pause longer than what is left of `retry_for` now fails the step at once, as any other does.
