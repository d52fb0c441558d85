# ND3. A late 429 freed the key of a write that had outlasted its step's time-out

Found by the tester of format 5, in the fix of [KN35](KN35.md).

- **How it showed.** The write was withdrawn, and its key freed, once its step was stopped.
- **Cause.** A refusal counted as late after its tool's time-out, but not after the step's own.
- **Fix.** Both count, from format 5, so the write stays in doubt (bb80c5aa).
- **Test.** `LateRefusalTest#soDoesOneThatHasOutlastedOnlyItsStepsTimeOut`.
- **Cost.** Such a write waits for a person.
