# F66. After a worker's pause, a write that never left stayed in doubt

Found by a tester of the fixes. It came with [F25](F25.md).

- **Showed.** After a pause of 9 s, 23 of 100 writes with a secret in their body were in doubt, with no request at the tool.
- **Cause.** The first attempt came too late to be made, so its worker had no digest, and refused the resend for good.
- **Fix.** With no digest, the worker reports that nothing was applied. The leader tries again, and begins afresh once it knows that the first attempt never left.
- **Test.** `RotatedSecretTest`, which failed before, and a story of the leader's half in `WriteAsGivenTest`. The finder's script was run again at fc1b9b6b, and held, 1 run of 1.
- **Cost.** If a worker has dropped the digest, after 65,536 later ones, the doubt comes only when `retry_for` ends.
