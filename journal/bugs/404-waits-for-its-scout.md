# A read that got 404 waited for its scout

- **Showed.** A scout hung, the real read got 404, and the step did not fail until the scout had ended.
- **Cause.** Some tools reject a copy of a running query, with any 4xx. So each rejection beside an open scout was tried again.
- **Fix.** The worker says on what grounds a call was rejected. A 404 or 410 is never about a copy, so it stands. Other rejections still wait, for the scout's `timeout` at most, since failing on one could be a wrong answer.
- **Test.** `GlimpseRuleTest.aReadThatFindsNothingDoesNotWaitForItsScout` failed before.
