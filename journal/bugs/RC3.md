# RC3: an unused `max_rate` kept an optional read waiting for minutes

A tester of the fixes found it. It came from the fix of [CR7](CR7.md).

- **Cause.** Under any rate, a queued retry was taken to wait for a token, though hung attempts held every place.
- **Fix.** It asks the gate, which knows whether the call has its token.
- **Not chosen.** To count the step's own attempts against the limit. In a storm the places are held by many steps.
- **Test.** `StepLimitsTest.butOneThatHasItsTokenIs`, which failed before.
- **Cost.** Such a retry looks at the gate every 2 s.
