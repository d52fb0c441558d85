# F314. A queued resend ignored the Retry-After of the attempt before it

Found by a review of what the simulator judges. Only a story has shown it.

- **Showed.** A resend fell due while the first attempt was still open, and queued. That attempt then got a 429 with a pause of 6 s, and the resend left at once.
- **Cause.** Only the current attempt's outcome set the time of the next.
- **Fix.** Any attempt's refusal postpones a write that is due. The simulator now judges a write's `Retry-After` too.
- **Test.** `WriteRetryTimeTest.aResendThatIsStillQueuedHeedsTheLateRefusalOfTheAttemptBefore`, which failed before.
- **Cost.** If that pause is longer than the retry time that is left, the write is in doubt.
