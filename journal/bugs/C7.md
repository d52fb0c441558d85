# C7. `steps[name]` in a long runbook stalled its shard

Found by a review of the decision core.

- **Showed.** A runbook of 1,500 such reads held its leader for over 45 s at each submission.
- **Cause.** `Use` compiled one expression for each earlier step, for each computed access.
- **Fix.** Those uses are made without the compiler, once for each argument, and only for the 32 steps that can still be guessed.
- **Test.** `UsesTest`, which failed without that bound. The original case holds.
