# XR4. Each new leader retried a true 409 for another `timeout`

Found by the tester of [VC3](VC3.md)'s fix, a model. That fix caused it.

- **Showed.** With a coordinator paused every 12 s, a read that always got 409 made 65 attempts in 140 s, and had not ended. `serial` failed after one.
- **Cause.** That fix excused a 409 with no sign of a copy, and each leader began the excuse anew.
- **Fix.** It is undone. In the tester's case every read now fails at its first attempt.
- **What stays.** A read that a lost leader may have sent is still excused for a `timeout` after each such loss, as [CR4](CR4.md) tells.
- **Test.** `ConflictTest.a409StandsIfNoCopyCanHaveCausedIt`.
