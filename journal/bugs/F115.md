# F115. A step's `timeout` discards the `Retry-After` of a job's poll or a later page

Found by a tester of the core. Open.

- **Showed.** A poll, or page 2, got 429 with `Retry-After: 12`. With a step `timeout` of 2 s, the read was made again from about 2.3 s on. With the same 2 s as the tool's `timeout`, nothing was sent in the pause.
- **Cause.** Only the worker knows the pause (`JobMachine.askedToWaitUntil`, and the delayed send in `HttpCall.next`). `ReadOverdue` carries none, so `Call.onOverdue` ends the attempt with a pause of 0. The fix of F6 covers only the tool's time-out.
- **Fix.** None was tried. The worker's desk would have to learn of the pause, and send what is left of it in a new field of `ReadOverdue`.
- **Test.** `JobStories.aPollsRetryAfterOutlastsItsStepsTimeout`, expected to fail. The case of a page has none.
